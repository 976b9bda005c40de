# A stored procedure from `eval` raised a different message

- **Found by:** An independent model tester.
- **Symptom:** Its error got the prefix of the library procedure that called it.
- **Cause:** Code with no file and no ranges of library calls is taken for library code, and the stored format omits the
  ranges.
- **Fix:** The reader gives stored code without a file one empty range.
- **Cost:** None.
- **Test:** `tests/cases/values/stored_eval_procedure_changes_error.scm`.
