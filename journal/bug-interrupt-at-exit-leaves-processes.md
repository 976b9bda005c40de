# Ctrl-C at exit left a client's processes running

- **Found by:** An independent model tester.
- **Symptom:** They ran for 5 more minutes if the client was waiting for the reader of its stdout.
- **Cause:** SIGINT had a handler only during an evaluation.
- **Fix:** At other times it ends the client as SIGTERM does.
- **Cost:** If messages are in transit to an unreachable node, only a second Ctrl-C ends the client at once.
- **Test:** `tests/cases/output/interrupt_at_exit_leaves_processes.py`.
