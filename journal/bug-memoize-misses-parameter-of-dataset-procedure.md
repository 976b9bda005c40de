# `memoize` missed a parameter that a dataset's procedure reads

- **Found by:** A model tester, in the first version of [the rule for `memoize`](memoize-inputs.md).
- **Symptom:** Three bindings of a shift gave one price.
- **Cause:** A dataset is not scanned for its summary, which then claimed that it has no parameter.
- **Fix:** The summary assumes one, and `memoize` scans a dataset that it is passed, once per node, at about 0.5 ms per MB.
- **Test:** The case `memoize_misses_parameter_of_dataset_procedure`.
