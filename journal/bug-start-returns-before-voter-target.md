# `cluster start` returned before its promotion

- **Found by:** an independent model tester.
- **Symptom:** A fifth machine started with status 0 and four voters.
- **Cause:** The wait ended after 10 s, and etcd can take 7 s per learner that gets a snapshot.
- **Fix:** The wait restarts at each change of members, and lasts up to 60 s while a learner is catching up.
  The 7 s have their own entry, `bug-learner-stalls-after-snapshot.md`.
- **Test:** `tests/cases/catalog/start_returns_before_voter_target.py`
