# Vectorized comparison overflows

- **Found by:** an independent model tester.
- **Symptom:** `(< (+ i d d d) (+ i 10))` was true for d = 100, if d was the difference of two fixnums near 4e18.
- **Cause:** `LinearSum` must wrap, but built its multiples with `kMultiply`, which saturates.
- **Fix:** It builds them by doubling.
- **Cost:** A few more additions in rare loops.
- **Tests:** tests/cases/language/vectorized_comparison_overflows.scm, tests/integration/random_loops.py
