# A failed import kept the rejected value of a re-exported name

- **Found by:** A model tester.
- **Symptom:** After the import's error, the REPL used the value that the failed body had defined.
- **Cause:** Values and names were restored case by case, and this case was in neither list.
- **Fix:** A log undoes the version, its aliases and its names. [The design](copies-and-changes-of-definitions.md).
- **Test:** The case `failed_reload_keeps_new_value_of_reexported_name`, and `tests/integration/test_rebinding.py`.
