# A reimport missed a helper that became private

- **Found by:** A model tester.
- **Symptom:** An existing procedure kept calling the old helper that an unchanged macro names.
- **Cause:** `record_macros` skipped exported variables, and the new version had no export of that name.
- **Fix:** It records them too. If the export name remains, the variable follows that export, as before.
- **Cost:** The program's imported name follows the helper too, although the library no longer exports it.
- **Test:** The case `reimport_misses_helper_that_became_private`.
