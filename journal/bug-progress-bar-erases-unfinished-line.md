# The progress bar erased an unfinished line

- **Found by:** A model tester.
- **Symptom:** Results that were displayed without a newline disappeared from the terminal during the next slow map.
- **Cause:** The bar was written over the current line.
- **Fix:** It is not shown while stdout or stderr has an unfinished line on the terminal.
- **Cost:** Such a map shows no progress.
- **Test:** `tests/cases/language/progress_bar_erases_unfinished_line.py`.
