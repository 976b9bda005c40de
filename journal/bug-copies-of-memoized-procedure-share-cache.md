# Copies of a memoized procedure shared a cache

- **Found by:** A model tester.
- **Symptom:** A server with two versions of a pricer returned the first one's prices for both.
- **Cause:** The cache was found by a ref that every copy has.
- **Fix:** It is found by an object of the copy. [The design](memoize-inputs.md).
- **Test:** The case `copies_of_memoized_procedure_share_cache`, and `tests/scheme/cluster/memoized_sources_test.scm`.
