# Malformed form runs body of next form

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** The body of a form that began on the last line of a malformed one ran.
- **Cause:** The rest of that line was skipped.
- **Fix:** Skipping ends at the closing parenthesis.
- **Cost:** None.
- **Tests:** tests/cases/language/malformed_form_runs_body_of_next_form.py
