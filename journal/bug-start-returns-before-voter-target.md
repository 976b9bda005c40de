# `cluster start` returned before its promotion

- **Found by:** an independent model tester.
- **Symptom:** A fifth machine started with status 0 and four voters.
- **Cause:** The wait ended after 10 s, and etcd can take 7 s per learner that gets a snapshot.
- **Fix:** The wait restarts at each change of members, and lasts up to 60 s while a learner is catching up.
  The 7 s have their own entry, `bug-learner-stalls-after-snapshot.md`.
- **Test:** `tests/cases/catalog/start_returns_before_voter_target.py`
- **Its setup timed out once,** at a load average of 60. It makes 11,000 serial puts within 120 s, so it allows 11 ms for each. On four machines at
  a load average of 40 they took 5.9 ms on average and at most 37 ms, with syncs under 1 ms: scheduling delay, and no stall. The puts now precede
  the start of the other three machines, and took 2.1 ms at a load average of 26. The counts, timeouts and checks are unchanged.
