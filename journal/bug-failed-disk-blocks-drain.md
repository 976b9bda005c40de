# A machine with a failed disk could not be drained

- **Found by:** an independent model tester.
- **Symptom:** `alate drain` reported "catalog leadership" for a store that was no voter.
- **Cause:** A drain waited for every change of members, and a learner that cannot write never catches up.
- **Fix:** After 10 s a drain needs only another leader. A store whose disk is failing or full need not have a
  current replica.
- **Test:** `tests/cases/catalog/failed_disk_blocks_drain.py`
