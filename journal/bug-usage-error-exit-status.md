# Contradictory options exited with status 1

- **Found by:** an independent model tester.
- **Symptom:** The manual page promises 2 for bad usage.
- **Cause:** Only the parser's own errors had that status.
- **Fix:** Commands throw `UsageError`.
- **Test:** `test_contradictory_or_missing_options_exit_with_status_2`
