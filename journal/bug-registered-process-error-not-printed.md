# Registered process error not printed

- **Found by:** an independent model tester.
- **Symptom:** `register!` of a remote process hid its uncaught error.
- **Cause:** The hidden monitor behind the name counted as an observer.
- **Fix:** That monitor is passive: it does not count, and `process-info` omits it.
- **Cost:** None.
- **Tests:** tests/cases/messages/registered_process_error_not_printed.py
