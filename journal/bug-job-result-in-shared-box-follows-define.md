# A job's result followed later definitions in a shared box

- **Found by:** A model tester.
- **Symptom:** A finished job's model priced with a vector that was defined afterwards.
- **Cause:** The result kept the client's stamps unless it was read from storage.
- **Fix:** `job-result` removes the stamps. [The design](copies-and-changes-of-definitions.md).
- **Test:** The case `job_result_in_shared_box_follows_define`, and `tests/integration/test_rebinding.py`.
