# A plain write of a task raises a conflict

- **Found by:** A model tester of the fix for [captured values](bug-lost-update-through-captured-value.md), which caused it.
- **Symptom:** Tasks overwrite a status variable, and raise because the loader of the data that they capture had printed it.
- **Cause:** A task inherits every read that was made while its captured variables were computed, whether or not their values depend on it.
- **Fix:** The summary of a result omits each statement that, with its callees, only computes and prints to the current port. Code that
  redirects output keeps them.
- **Cost:** A second summary per definition. A statement with any other effect, such as a write to a log file, still passes its reads on.
- **Failed attempts:** None.
- **Test:** The case `captured_data_causes_false_conflict`, and `tests/scheme/cluster/captured_reads_test.scm`.
