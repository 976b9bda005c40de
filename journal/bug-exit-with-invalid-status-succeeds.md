# Exit with invalid status succeeds

- **Found by:** an independent model tester.
- **Symptom:** `(exit 'failed)` and `(exit 256)` gave status 0.
- **Cause:** Any value but a fixnum or `#f` counted as success.
- **Fix:** Only 0 and `#t` do.
- **Cost:** None.
- **Tests:** tests/cases/language/exit_with_invalid_status_succeeds.py
