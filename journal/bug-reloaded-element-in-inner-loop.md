# Reloaded element in inner loop

- **Found by:** an independent model tester.
- **Symptom:** An inner loop that stored an element and loaded it again computed a sum twice too large.
- **Cause:** Logged stores were not forwarded, so both loads were one node, and the log recorded only a difference.
- **Fix:** The store log is removed. An outer loop whose inner loop stores into varying elements of existing objects is no longer
  vectorized; it runs as a nest, with the inner loop vectorized.
- **Cost:** Such loops lose the outer vectorization.
- **Tests:** tests/cases/language/reloaded_element_in_inner_loop.scm, tests/integration/random_loops.py
