# A failed import split a variable

- **Found by:** A model tester.
- **Symptom:** After an import whose body raised, `(set! limit 5)` changed the REPL's `limit`, but not the one that the library read.
- **Cause:** The failed version assigns the variable, so the restored value went into a new cell. The earlier version's variable stayed a constant.
- **Fix:** `restore_failed_exports` gives that cell to the earlier versions too.
- **Cost:** The variable stays a cell until the next import.
- **Test:** `failed_reimport_splits_variable`.
