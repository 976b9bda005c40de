# Pair store in inner loop

- **Found by:** an independent model tester.
- **Symptom:** In a vectorized loop, `set-car!` in an inner loop wrote to the cdr.
- **Cause:** The store log replayed each entry with `store_slot`, which skips a header word that pairs lack.
- **Fix:** The store log is removed. An outer loop whose inner loop stores into varying elements of existing objects is no longer
  vectorized; it runs as a nest, with the inner loop vectorized. Two independent wrong answers in so little code argued against patching it.
- **Cost:** Such loops lose the outer vectorization.
- **Tests:** tests/cases/language/pair_store_in_inner_loop.scm, tests/integration/random_loops.py
