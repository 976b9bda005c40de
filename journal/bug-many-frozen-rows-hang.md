# A send of 500,000 separately frozen rows did not finish

- **Found by:** An independent model tester.
- **Symptom:** It was unfinished after 30 s, and delayed other users' calls.
- **Cause:** Each second, under the node lock, the sweep of the transfer service searched an ordered map twice per blob,
  and soon took the whole second.
- **Fix:** The table of blobs is a hash table, and a sweep over many blobs examines each only periodically.
- **Cost:** With 500,000 blobs, a release may come 16 s later.
- **Test:** `tests/cases/values/many_frozen_rows_hang.scm`.
