# An update was lost if its operand read a string port indirectly

- **Found by:** A model tester of [an earlier fix](bug-progress-report-rejects-atomic-update.md), which caused it.
- **Symptom:** An operand wrote the cell to a string port and parsed the text, which it took through an alias of `get-output-string` or a closure. Six doublings gave 7.
- **Cause:** Output counted as a read only if the searched code named `get-output-string`.
- **Fix:** It also counts if that code opens such a port or calls such an alias, or if it has an unknown callee and the form of the update opens such a port.
- **Cost:** Those updates are checked stores again. A port that another top-level form opens, and that only an unknown callee reads, is not followed:
  counting every unknown callee would make correct programs that log to a file raise.
- **Test:** `lost_update_through_string_port_alias`.
