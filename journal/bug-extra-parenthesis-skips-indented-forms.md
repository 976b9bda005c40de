# An extra parenthesis made the piped REPL skip later forms

- **Found by:** An independent model tester.
- **Symptom:** An indented here-document lost every form after a stray `)`, silently.
- **Cause:** Every indented line was taken for the rest of the previous form's body.
- **Fix:** Only lines that are indented beyond that form are skipped, and the error names the last one.
- **Cost:** None.
- **Test:** `test_extra_parenthesis_skips_only_the_rest_of_its_form` in `tests/integration/test_evaluation.py`.
