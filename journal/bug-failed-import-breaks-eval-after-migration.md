# A failed import changed what names meant after a migration

- **Found by:** An independent model tester.
- **Symptom:** After a misspelled import, a successful one and a migration, library names denoted other variables.
- **Cause:** The failed compilation left its library version registered. The next import defined aliases for that version, which took binding indexes that the replay did not allocate.
- **Fix:** The library registry is rolled back when a compilation fails.
- **Cost:** A compilation that defines a library copies the registry once.
- **Failed attempts:** None.
- **Test:** `tests/cases/migration/failed_import_breaks_eval_after_migration.py`.
