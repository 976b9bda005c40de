# Run splits bracketed argument

- **Found by:** an independent model tester.
- **Symptom:** The argument `[0.95,0.99]` arrived as two.
- **Cause:** CLI11 reads brackets as a list.
- **Fix:** Such an argument is marked with a NUL while it is parsed.
- **Cost:** None.
- **Tests:** tests/cases/language/run_splits_bracketed_argument.py
