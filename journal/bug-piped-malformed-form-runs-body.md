# Piped malformed form runs body

- **Found by:** an independent model tester.
- **Symptom:** After a read error in a form that had only partly arrived, the rest of its body ran as top-level forms.
- **Cause:** The REPL skipped only the buffered, indented lines.
- **Fix:** `skip_malformed_datum` scans from the start of the form to its closing parenthesis, past strings and comments. The REPL and the
  line editor wait for that parenthesis.
- **Cost:** The error appears once the form is complete.
- **Tests:** tests/cases/language/piped_malformed_form_runs_body.py
