# `cluster recover` refused a store with a corrupt log

- **Found by:** an independent model tester.
- **Symptom:** One wrong bit in etcd's log left only `reset` or a backup, although the database was intact.
- **Cause:** The recovery required etcd to replay the log.
- **Fix:** It checks the log itself. If that is corrupt or missing, it restores the database alone and says
  so. Any other failure of etcd is still an error, so that a repeated command loses nothing.
- **Test:** `tests/cases/catalog/recover_refuses_damaged_log.py`
