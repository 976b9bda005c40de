# Fingerprints confused definitions

- **Found by:** A model tester.
- **Symptom:** A task missed a redefined hash table of the same size. It raised for a library's variable with the name and value of a replaced one.
- **Cause:** A fingerprint covered neither the entries of a table nor the binding.
- **Fix:** It covers entries and nested procedures, up to about 1,000. The code that uses another variable with that fingerprint is exempt. A value is also recorded if only an earlier one was sent.
- **Cost:** After such a `define`, a task that reaches a remote box takes one pass over the bindings.
- **Tests:** The cases `redefinition_of_hash_table_misses_remote_box` and `redefinition_blocks_remote_box_with_same_name`, and `tests/scheme/cluster/outdated_procedures_test.scm`.
