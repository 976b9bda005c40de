# A reload replaced a frozen or received procedure

- **Found by:** A model tester.
- **Symptom:** After an import or the redefinition of a built-in, a frozen baseline became the live procedure, with all present definitions.
- **Cause:** Closures were replaced by code and stamp, which a copy shares with its original.
- **Fix:** Only a closure whose environment is bound to the top level is replaced. [The design](copies-and-changes-of-definitions.md).
- **Test:** The case `library_reload_replaces_frozen_procedure`, and `tests/integration/test_rebinding.py`.
