# Malformed form with nested comment runs body

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** A parenthesis in a nested block comment ended the skipping.
- **Cause:** The scan ignored nesting.
- **Fix:** It uses the reader's own procedure for block comments.
- **Cost:** None.
- **Tests:** tests/cases/language/malformed_form_with_nested_comment_runs_body.py
