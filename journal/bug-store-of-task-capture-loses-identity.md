# Store of task capture loses identity

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: A task adds a captured record to a shared list, finds it with memq, and removes it with eq?.
  The control freezes the record.
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/cells/store_of_task_capture_loses_identity.scm`, an expected failure.
