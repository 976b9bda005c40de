# An applied write raised a limit error

- **Found by:** An independent model tester.
- **Symptom:** 50 writes raised and were applied, while other processes read a content that exceeded their node's memory.
- **Cause:** The node refused a blob of the combined reply, and failed every operation in it.
- **Fix:** A reply with blobs repeats the results that need none. An operation that may have been applied, and whose own result
  cannot be received, raises a node-down error with the outcome `unknown`.
- **Test:** The case `applied_cell_write_raises_limit_error` in `tests/cases`.
