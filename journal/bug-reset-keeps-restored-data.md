# `cluster reset` kept a restored copy

- **Found by:** an independent model tester.
- **Symptom:** It exited with 0 and "has no stored data".
- **Cause:** It recognized a store only by its lock file, which a backup lacks.
- **Fix:** `identity.json` counts too.
- **Test:** `tests/cases/catalog/reset_keeps_restored_data.py`
