# A drain dropped an undelivered commit

- **Found by:** An independent model tester.
- **Symptom:** The source committed in a partition, was drained and switched off. The process never started at its
  destination.
- **Cause:** The drain skipped decisions for a destination that was down, and no other node had them.
- **Fix:** The draining node delegates them to another server, which resends them, and waits until it has.
- **Cost:** Two new frame types.
- **Test:** `tests/cases/migration/drain_in_partition_loses_departed_process.py`.
