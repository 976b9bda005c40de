# A replica on a failed disk was never replaced

- **Found by:** An independent model tester.
- **Symptom:** The file stayed on two of four machines.
- **Cause:** The store retried only in place, and ignored a failed listing of its directory.
- **Fix:** A failed listing counts every replica as missing. A store that cannot write a damaged replica removes it from
  the record, once the others have been verified.
- **Cost:** None.
- **Test:** `tests/cases/datasets/failed_disk_replica_not_replaced.py`.
