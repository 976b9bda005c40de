# Reimport keeps removed override

- **Found by:** an independent model tester.
- **Symptom:** A library dropped its own version of a built-in, and importers kept it.
- **Cause:** Only variables were redefined, and an imported built-in never replaces a bound name.
- **Fix:** The registry keeps each version's exported variables by exported name. A new version gives them its value, cell or built-in, also
  when a `define-library` form is evaluated again. For the opposite change, see bug-reimport-misses-overridden-reexport.md.
- **Cost:** None.
- **Tests:** tests/cases/language/reimport_keeps_removed_override.py
