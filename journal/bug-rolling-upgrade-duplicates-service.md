# A rolling upgrade renamed the first machine's nodes

- **Found by:** an independent model tester.
- **Symptom:** Adding `--join` turned n0 into HOST0, so its `--load` service ran twice.
- **Cause:** The default prefix depended on `--join` alone.
- **Fix:** A directory that has joined a cluster keeps its default prefix.
- **Test:** `tests/cases/catalog/rolling_upgrade_duplicates_service.py`
