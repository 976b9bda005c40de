# Client exit loses kill

- **Found by:** an independent model tester.
- **Symptom:** A program that called `kill` during an outage and then ended exited with 0, and the target kept running.
- **Cause:** The signal is parked for a retry once the node is down, and the exit neither waited for parked signals nor reported
  them.
- **Fix:** The exit reports a kill that is still undelivered. So that a program can clean up after a failure, it omits a target
  whose node has exited, and one that the client has spawned and that ends with it. A client keeps those pids as ranges.
- **Cost:** A kill of a daemon, or of a process that a server spawned, on a machine that has lost power makes the exit status 1.
- **Tests:** `tests/cases/messages/client_exit_loses_kill.py`, `tests/integration/test_client_exit.py`
