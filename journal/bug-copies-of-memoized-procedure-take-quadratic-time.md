# Many copies of a memoized procedure took quadratic time

- **Found by:** A model tester, in the first version of [the rule for `memoize`](memoize-inputs.md).
- **Symptom:** 20,000 results of a map took 4 to 8 s to call, and 300 frozen copies never had a hit.
- **Cause:** The caches of one procedure's copies were a list, with at most 256 read-only ones. I had taken many copies for exotic, but each result of a map is one.
- **Fix:** A table indexed by address finds the cache. Read-only copies are limited by the memory that they keep alive.
- **Test:** `bench/speed/results_with_memoized_procedure_take_quadratic_time.scm`, and `tests/scheme/cluster/memoized_sources_test.scm`.
