# A plain write of a task raises a conflict

- **Found by:** A model tester of the fix for [captured values](bug-lost-update-through-captured-value.md), which caused it.
- **Symptom:** Tasks overwrite a status variable, and raise because the loader of the data that they capture had printed it.
- **Cause:** A task inherits every read that was made while its captured variables were computed, whether or not their values depend on it.
- **Fix:** None yet. Without that rule, updates are lost silently, which is worse.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/cells/captured_data_causes_false_conflict.py`, an expected failure.
