# A stopped machine put a user over the disk quota

- **Found by:** an independent model tester.
- **Symptom:** With one of three machines stopped for 60 s, a user with 47% of each disk could not put or submit.
- **Cause:** The capacity left out a lost store, and the usage still counted its replicas.
- **Fix:** Usage is kept by store, and both sums take the same stores.
- **Cost:** None.
- **Test:** `tests/cases/datasets/stopped_machine_triggers_disk_quota.py`
