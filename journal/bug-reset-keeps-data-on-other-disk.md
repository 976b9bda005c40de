# `cluster reset` kept data that was on another disk

- **Found by:** an independent model tester, by reading the code.
- **Symptom:** With `DIR/data` a mount point it failed with EBUSY. With a symbolic link it printed "Deleted", removed only
  the link, and the next start wrote to the disk of `DIR`.
- **Cause:** It renamed `DIR/data` in order to delete it atomically. The check for a full disk also measured `DIR`.
- **Fix:** It deletes `identity.json` first, and then the store's other entries in place. The check measures `DIR/data`.
- **Cost:** After an interrupted reset, a start fails with an error that advises another reset.
- **Test:** `tests/cases/catalog/reset_keeps_data_on_other_disk.py`
