# Malformed form with blank line runs body

- **Found by:** an independent model tester.
- **Symptom:** The body of a form with a read error ran from its first blank line on.
- **Cause:** Skipping ended at the first line that was not indented.
- **Fix:** `skip_malformed_datum` scans from the start of the form to its closing parenthesis, past strings and comments. The REPL and the
  line editor wait for that parenthesis.
- **Cost:** None.
- **Tests:** tests/cases/language/malformed_form_with_blank_line_runs_body.py
