# An escape through a shared variable undid the process's writes

- **Found by:** An independent model tester.
- **Symptom:** A sum that was accumulated in a vector was 0 after the escape.
- **Cause:** The cell kept a read-only copy of the continuation, with a copy of the vector.
- **Fix:** A process records the original of each value with a continuation that it stores in a shared cell, and a read
  that returns the copy gives it the original. Making the frames' data read-only instead would break programs that never
  call the continuation.
- **Cost:** A process keeps up to two such values per cell alive, and 64 in all. The original that it reads back is
  writable.
- **Limits:** A continuation that is stored by an atomic `cons` or by `box-update!` is still read back as a copy.
  `consed_continuation_undoes_mutation` is an expected failure.
- **Test:** `tests/cases/values/shared_continuation_undoes_mutation.scm`.
