# Column sum is not compensated

- **Found by:** an independent model tester.
- **Symptom:** `column-sum` of `(1e16 1.0 -1e16)` was 0.0, while `mean` is compensated.
- **Cause:** It added from left to right.
- **Fix:** It carries the error of each addition, and applies it above a relative size of 1e-10; see bug-upgrade-fails-resumed-job.md.
- **Cost:** Five more additions per element.
- **Tests:** tests/scheme/data/tables_test.scm
