# An escape through a shared variable undid the process's writes

- **Found by:** An independent model tester.
- **Symptom:** A sum that was accumulated in a vector was 0 after the escape, also if the continuation had been consed onto the variable.
- **Cause:** The cell kept a read-only copy of the continuation, with a copy of the vector.
- **Fix:** A process records the original of each continuation that it stores in a shared cell, and a call of the copy resumes the original.
  Making the frames' data read-only instead would break programs that never call the continuation.
- **Failed attempt:** Returning the original from the read missed an atomic `cons`, and exposed a writable content; see
  bug-write-to-content-with-continuation-is-lost.md.
- **Cost:** A built-in call per call of a continuation. A process keeps up to 256 stored continuations, or 8 MB of them, alive.
- **Remote updates:** See bug-remote-update-copies-continuation.md.
- **Tests:** The cases `shared_continuation_undoes_mutation` and `consed_continuation_undoes_mutation`, and
  `tests/scheme/cluster/stored_continuations_test.scm`.
