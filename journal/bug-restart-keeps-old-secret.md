# `cluster restart` kept a replaced secret

- **Found by:** an independent model tester.
- **Symptom:** After the documented change of secret, the old one still ran code.
- **Cause:** Only `cluster start` wrote `router.key`.
- **Fix:** `cluster.json` records the path of the secret. A restart with no other node running reads it, and
  replaces the router if it has changed.
- **Cost:** Such a restart fails if the file is gone.
- **Test:** `tests/cases/catalog/restart_keeps_old_secret.py`
