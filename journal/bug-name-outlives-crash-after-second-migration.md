# A name outlived a process that had migrated twice

- **Found by:** An independent model tester.
- **Symptom:** After the third node of a process crashed, `whereis` on its first node returned the dead pid.
- **Cause:** The first node checked its cached route, which named the second node.
- **Fix:** Each check also asks the node of the cached route for a newer one.
- **Cost:** One request every 500 ms to each node that runs a process with a name here.
- **Test:** `tests/cases/migration/name_outlives_crash_after_second_migration.py`.
