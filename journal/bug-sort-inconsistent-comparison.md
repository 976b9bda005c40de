# Sort inconsistent comparison

- **Found by:** an independent model tester.
- **Symptom:** A comparison with a tolerance left 5 before 3, with no error.
- **Cause:** The check compared each element only with a running extreme.
- **Fix:** Up to 16 elements, all pairs are compared. No fix exists for long inputs: an inconsistent comparison can invert any one pair, so
  finding it takes quadratic time.
- **Longer inputs:** Each element is compared with the extreme of those before it. Over 2,048 elements that are all tied with their neighbors raise if a key is NaN.
- **Cost:** Up to 105 more comparisons.
- **Failed attempt:** adding the check to `%check-order` broke stored continuations, in whose frames `less?` was no longer live. It is now
  the last branch of `%has-inversion?`.
- **Still open:** `sort_inconsistent_comparison_long_input`. Comparing all pairs at any length passed it, but sorting 30,000 floats took 1.9 s of CPU
  instead of 13 ms, so it was undone.
- **Tests:** tests/cases/language/sort_inconsistent_comparison.scm
