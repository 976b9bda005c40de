# A redefined callee leaves a `parameterize`'s reads for a later call

- **Found by:** A model tester of the rule that follows a `parameterize` into the task of a callee. That rule caused it.
- **Symptom:** After the callee was replaced by a stub, called and restored, its next call raises "an update would be lost" once, with no race.
- **Cause:** The caller passes the reads in a process-local entry that the stub does not take.
- **Fix:** None. The rule stays, because without it that store silently loses an update, which is worse than one false error.
- **Cost:** None.
- **Test:** `tests/cases/cells/redefined_callee_leaves_parameterize_reads.py`, an expected failure.
