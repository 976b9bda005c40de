# `cluster status` counted a hung voter as up

- **Found by:** an independent model tester.
- **Symptom:** It showed 3 of 3 voters while one could not write.
- **Cause:** A voter was up if its etcd process ran.
- **Fix:** While there is a quorum, a voter is up only if its last linearizable read succeeded.
- **Cost:** An overloaded voter can show as down for a second.
- **Test:** `tests/cases/catalog/status_counts_hung_voter_as_up.py`
