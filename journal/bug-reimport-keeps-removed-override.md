# Reimport keeps removed override

- **Found by:** an independent model tester.
- **Symptom:** A library dropped its own version of a built-in, and importers kept it.
- **Cause:** Only variables were redefined, and an imported built-in never replaces a bound name.
- **Fix:** The registry keeps each version's exported variables by exported name. A new version gives them its value, cell or built-in, also
  when a `define-library` form is evaluated again. The opposite change does not reach other libraries until they are imported again: their
  code refers to the built-in directly.
- **Cost:** None.
- **Tests:** tests/cases/language/reimport_keeps_removed_override.py
