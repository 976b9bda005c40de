# A nearly full disk on the learner stalled puts

- **Found by:** an independent model tester.
- **Symptom:** With two machines, each small put blocked for 20 s and raised node-down.
- **Cause:** The fix in `bug-put-on-only-voter-is-lost.md` retried a marker for which only the catalog's reserve had space.
- **Fix:** The learner's report that its etcd has applied the commit also confirms the put.
- **Cost:** Up to a second per put in that state.
- **Limit:** If the learner can write neither, a put still raises node-down after 20 s.
- **Test:** `tests/cases/catalog/full_learner_disk_stalls_puts.py`
