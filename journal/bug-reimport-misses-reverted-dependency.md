# A new import missed a dependency whose edit was undone

- **Found by:** A model tester.
- **Symptom:** After an edit of a dependency was imported and then undone, importing its importer kept the edited version.
- **Cause:** The files were compared only with the hashes from the load of the importer.
- **Fix:** A version records the versions that it imports. If one has been replaced, the sources of the replacement are compared too.
- **Cost:** None.
- **Test:** `tests/cases/language/reimport_misses_reverted_dependency.py`.
