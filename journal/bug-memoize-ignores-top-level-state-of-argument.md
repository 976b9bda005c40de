# `memoize` ignored the top-level state of a procedure argument

- **Found by:** Two model testers, as leads.
- **Symptom:** The result was stale after a `set!` of a variable, or a write to a vector, that the argument reads. So it was after a change of a parameter, port or weak table. Inside `gradient`, an earlier result gave the derivative 0.
- **Cause:** The search for cells stopped at environments, and `gradient` used the same cache.
- **Fix:** [The design](memoize-inputs.md).
- **Test:** `tests/scheme/cluster/memoized_sources_test.scm`, and `tests/scheme/gradient/extent_test.scm`.
