# Piped result shares line

- **Found by:** an independent model tester.
- **Symptom:** `(display "1") (+ 1 1)` printed `12`.
- **Cause:** The REPL did not know where the output had ended.
- **Fix:** The console port records an unfinished line, which the piped REPL ends before a result.
- **Cost:** None.
- **Tests:** tests/cases/language/piped_result_shares_line.py
