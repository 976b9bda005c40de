# `find-root` was slow for a root near zero

- **Found by:** a model developer, when a random program took 200 s. The test's input was changed instead.
- **Symptom:** A triple root at 1e-67 needs 581 evaluations, which took 12.4 ms. One at 1e-100 needs 951, and took 28.9 ms.
- **Cause:** After 60 steps the search went to the C++ solver, which replays all earlier steps at each step.
- **Fix:** The [search in Scheme](vectorized-root-search.md) continues for up to 9,000 steps. Those two take 2.0 and 1.1 ms with their compilation, and later ones of 930 and 1,042 steps 0.4 ms instead of 20 and 22. The steps and roots are the same.
- **Rejected:** Bisection in the order of floats would need at most 64 further steps. But a stored continuation has only the function's values, and other steps would pair them with other arguments.
- **Limit:** A function with differentiated results still uses the replay.
- **Test:** `numerical_methods_test.scm` compares 70 long searches with Boost's, step by step. No test times them.
