# A new import split a variable that only importers assign

- **Found by:** A model tester.
- **Symptom:** After a new import, existing code added to another cell than the one that the library read.
- **Cause:** The new version's variable was a constant, because none of its own forms assigns it, so the old variable wrapped its value in a fresh cell.
  Conversely, a later assignment of the new variable left the old one a constant.
- **Fix:** An assignment from outside the library applies to the variable's newest version, also at a new import. When a constant becomes a cell, its aliases
  are defined again. An assignment by the old version itself does not count, so an edit can still make a variable a constant.
- **Cost:** The conversion of a constant to a cell searches the aliases.
- **Tests:** The cases `reimport_splits_variable_assigned_by_macro` and `reimport_splits_assigned_variables`.
