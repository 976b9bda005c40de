# Reimport splits library variable

- **Found by:** an independent model tester.
- **Symptom:** After a new import, an assigned variable had one value per version.
- **Cause:** The earlier variable got a copy of the value.
- **Fix:** The registry keeps each version's exported variables by exported name. A new version gives them its value, cell or built-in, also
  when a `define-library` form is evaluated again.
- **Cost:** None.
- **Tests:** tests/cases/language/reimport_splits_library_variable.py
