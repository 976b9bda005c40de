# A client exited before its buffered output arrived

- **Found by:** An independent model tester.
- **Symptom:** A worker printed while the client slept and then sent `done`. The client exited with 0, without the
  lines.
- **Cause:** Only a task's result waited for the backlog.
- **Fix:** A client that has evaluated Scheme asks every live server to flush to it before it exits.
- **Cost:** One round trip per server at exit, or up to 3.5 s if one has just failed.
- **Test:** `tests/cases/output/client_sleep_loses_output_at_exit.py`.
