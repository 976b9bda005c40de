# Pair store in inner loop crashes

- **Found by:** an independent model tester.
- **Symptom:** `set-cdr!` in such a loop overwrote the next heap object, and the node crashed.
- **Cause:** See bug-pair-store-in-inner-loop.md.
- **Fix:** The store log is removed. An outer loop whose inner loop stores into varying elements of existing objects is no longer
  vectorized; it runs as a nest, with the inner loop vectorized.
- **Cost:** Such loops lose the outer vectorization.
- **Tests:** tests/cases/language/pair_store_in_inner_loop_crashes.py, tests/integration/random_loops.py
