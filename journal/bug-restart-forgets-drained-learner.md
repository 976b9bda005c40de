# A restarted voter forgot that its learner was drained

- **Found by:** an independent model tester.
- **Symptom:** With the learner drained, stopped and powered off, puts raised node-down after a restart of the voter.
- **Cause:** The fix in `bug-put-on-only-voter-is-lost.md` knew of a drain or stop only from membership, which a restart loses.
- **Fix:** A supervisor's saved record of a peer says whether its last status was draining or not running.
- **Cost:** An optional field in `member.json`.
- **Test:** `tests/cases/catalog/restart_forgets_drained_learner.py`
