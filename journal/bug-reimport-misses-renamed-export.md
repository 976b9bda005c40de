# Reimport misses renamed export

- **Found by:** an independent model tester.
- **Symptom:** Other libraries kept the old procedure of a renamed export.
- **Cause:** Versions were matched by internal name.
- **Fix:** The registry keeps each version's exported variables by exported name. A new version gives them its value, cell or built-in, also
  when a `define-library` form is evaluated again.
- **Cost:** None.
- **Tests:** tests/cases/language/reimport_misses_renamed_export.py
