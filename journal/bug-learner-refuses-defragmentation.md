# The documented defragmentation failed on a learner

- **Found by:** an independent model tester.
- **Symptom:** etcd answered "rpc not supported for learner".
- **Cause:** The manual prescribed the command for every member.
- **Fix:** The manual has a step for the learner, which discards its replica and copies the defragmented
  voter.
- **Test:** `tests/cases/catalog/learner_refuses_defragmentation.py`
