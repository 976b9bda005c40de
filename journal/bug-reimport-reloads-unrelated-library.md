# A new import ran the body of an unrelated library

- **Found by:** A model tester.
- **Symptom:** Importing a library that exports the names of another reset the state of every library whose file had been edited.
- **Cause:** [An earlier fix](bug-reimport-misses-overridden-reexport.md) loaded each library that was not current, and took any new version of a
  re-exported variable for an incompatible change.
- **Fix:** Only importers of the changed library are loaded, and none if the old export is an alias of the new one.
- **Cost:** None.
- **Test:** `tests/cases/language/reimport_reloads_unrelated_library.py`.
