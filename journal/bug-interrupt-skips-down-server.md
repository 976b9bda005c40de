# Ctrl-C skipped a server that was down

- **Found by:** an independent model tester.
- **Symptom:** the evaluation's process on a paused server kept causing effects after the server resumed.
- **Cause:** the client told only the servers that were live at the time.
- **Fix:** Ctrl-C issues a fence, which also reaches processes on other clients. See [bug-cancel-misses-nested-processes.md](bug-cancel-
  misses-nested-processes.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/interrupt_skips_down_server.py`.
