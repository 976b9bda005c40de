# A late follower replaced confirmed puts

- **Found by:** An independent model tester.
- **Symptom:** After `recover --follow`, a dataset and a job result went back to the values of the former cluster.
- **Cause:** The adoption compared a revision of the former cluster with one of the recovered catalog, and replaced the
  record if it was higher.
- **Fix:** A record in the catalog always wins. A marker is adopted only if its key is absent and has no tombstone. A
  job's outcome, result and log are adopted in one transaction.
- **Cost:** None.
- **Test:** `tests/cases/datasets/late_follower_overwrites_put.py`.
