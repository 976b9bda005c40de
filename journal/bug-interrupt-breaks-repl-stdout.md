# Ctrl-C broke the REPL's stdout

- **Found by:** An independent model tester.
- **Symptom:** After two interrupts during a blocked write, results vanished and `display` raised.
- **Cause:** `EINTR` set the error flags of `stdout` and `std::cout`, which nothing cleared.
- **Fix:** Interrupted writes are retried, and the streams keep no error flag.
- **Cost:** None.
- **Test:** `tests/cases/output/interrupt_breaks_repl_stdout.py`.
