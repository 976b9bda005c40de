# `cluster recover` as root locked the service out

- **Found by:** an independent model tester.
- **Symptom:** The service could not read `identity.json`, and the error advised `cluster reset`.
- **Cause:** The new files belonged to root with mode 0600.
- **Fix:** `recover` and `reset` give what root has created to the owner of the directory. A permission error
  no longer advises a reset.
- **Test:** `tests/cases/catalog/recover_as_root_locks_out_service.py`
