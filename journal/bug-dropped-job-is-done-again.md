# A dropped job had a result again

- **Found by:** An independent model tester.
- **Symptom:** The client that had dropped it got the result from a cut-off machine while the others paused.
- **Cause:** A lookup accepted the first marker of any leader that had once caught up.
- **Fix:** A leader that may be outside the quorum marks its reply as outdated, and a client then waits for the other
  leaders or the catalog. A node also rejects the markers of the last 10,000 files that it has removed.
- **Cost:** Without a quorum, a read of a job can wait for a silent leader until the catalog request fails.
- **Test:** `tests/cases/datasets/dropped_job_is_done_again.py`.
