# Column sum is not compensated

- **Found by:** an independent model tester.
- **Symptom:** `column-sum` of `(1e16 1.0 -1e16)` was 0.0, while `mean` is compensated.
- **Cause:** It added from left to right.
- **Fix:** It carries the error of each addition.
- **Cost:** Five more additions per element, and the last bits of a sum can change.
- **Tests:** tests/scheme/data/tables_test.scm
