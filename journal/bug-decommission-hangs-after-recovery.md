# Decommission hangs after recovery

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: Step 4 of docs/operations.md#recovery ends after three of five machines are lost for good. Some
  files had all their replicas on those machines, so nothing can move: the command must succeed, or report the lost files, instead
  of waiting for its timeout (3600 s by default) at every attempt. The control drops the unreadable datasets first.
- **Cause:** It waits for files that have no replica left.
- **Fix:** none yet.
- **Test:** `tests/cases/catalog/decommission_hangs_after_recovery.py`, an expected failure.
