# A local flush of stdout is slow

- **Found by:** A model tester.
- **Symptom:** 200,000 flushed lines took 17 s on a loaded machine, and 0.4 s in 0.2.0.
- **Cause:** A flush suspends its process until the output thread has written the text.
- **Fix:** Open, and not attempted. A write by the worker could block on a slow reader or disk, where Ctrl-C cannot end it. The output is correct.
- **Test:** `tests/cases/language/local_stdout_flush_is_slow.py`, an expected failure.
