# A new import missed a definition that had moved to another library

- **Found by:** A model tester.
- **Symptom:** A library that had imported `rate` before it moved kept its value when the new library changed.
- **Cause:** The old variable got a copy of the value once, and later versions updated only their own earlier variables.
- **Fix:** The registry records the source of each alias, and a new version also defines the aliases of the variables that it replaces.
- **Cost:** None.
- **Test:** `tests/cases/language/reimport_misses_moved_definition.py`.
