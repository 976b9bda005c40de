# The error of a call exposed a carrier

- **Found by:** A tester, which is a model.
- **Symptom:** The irritant was `#(%carried-reads ...)` instead of the server's exit reason.
- **Cause:** A regression: exit reasons carry reads, and `await_reply` did not remove them.
- **Fix:** It removes the carrier. The caller does not get those reads.
- **Test:** `call_error_leaks_exit_reason_carrier`.
