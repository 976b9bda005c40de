# A kill for an exited client failed the exit after a restart of some servers

- **Found by:** a model tester.
- **Symptom:** A program that killed a process of an exited client sometimes reported a lost kill, and exited with 1.
- **Cause:** [The query for the exit](bug-kill-of-exited-client-fails-exit.md) went to a random server, which may have started after it.
- **Fix:** It goes to the reachable server that joined first.
- **Cost:** None.
- **Limit:** Once every server has restarted, none knows of the exit, and the kill is reported as possibly lost.
  `kill_of_exited_client_fails_after_full_restart` shows it.
- **Failed attempts:** None.
- **Test:** `tests/cases/messages/kill_of_exited_client_fails_after_restart.py`
