# A task on an unknown dataset failed late without a quorum

- **Found by:** an independent model tester.
- **Symptom:** `with-dataset` raised node-down after 7.3 s instead of within 5 s.
- **Cause:** the client started its own lookup only after its paused entry had timed out.
- **Fix:** it starts the lookup when the entry becomes silent, for the first 16 tasks of a map. Under load that lookup could
  fail just before the last entry timed out, so that a second one followed, in 18 of 40 runs. The task now takes a failure that is under 2 s old,
  and its rerun bypasses the entries.
- **Cost:** None.
- **Test:** `tests/cases/tasks/known_late_lookup_error.py`.
