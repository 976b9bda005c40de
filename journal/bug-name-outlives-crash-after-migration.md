# A migrated process's name outlived its node

- **Found by:** An independent model tester.
- **Symptom:** After the new node crashed, `whereis` on the former node returned the dead pid, and the name could not be
  registered again.
- **Cause:** Only the exit notice from the new node removed the name.
- **Fix:** The former node resolves the route of such a process twice a second. While its node is down the names are
  hidden and free. They return if it does within 5 minutes, so a partition does not end them.
- **Cost:** One route check per departed, named process every 500 ms.
- **Test:** `tests/cases/migration/name_outlives_crash_after_migration.py`.
