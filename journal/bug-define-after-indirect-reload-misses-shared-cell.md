# A `define` after an indirect reload missed a stored procedure

- **Found by:** A model tester.
- **Symptom:** A procedure in a shared box kept a library's export after the REPL had overridden it.
- **Cause:** The name still meant the first version's variable, an alias, and an alias counted as replaced only together with its source.
- **Fix:** The namespace keeps the earlier meanings of each name, and records one as replaced once it stops following the present meaning. [The design](copies-and-changes-of-definitions.md).
- **Test:** The case `define_after_indirect_reload_misses_shared_cell`, and `tests/integration/test_rebinding.py`.
