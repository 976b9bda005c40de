# A failed import changed variables through their aliases

- **Found by:** The random sessions of `test_rebinding.py`.
- **Symptom:** In random sessions, a name got another library's value after a failed import, or was unbound after an import with a syntax error.
- **Cause:** The failed version's aliases stayed registered. A cell's aliases were redefined before the body. A syntax error in the new expansion of an existing procedure committed the names of a library that was rolled back.
- **Fix:** The aliases are undone, and are defined only after the body. Such a procedure now raises when it is called, and the import goes on. [The design](copies-and-changes-of-definitions.md).
- **Test:** `tests/integration/test_rebinding.py`.
