# A kill for an exited client failed the exit after a restart of some servers

- **Found by:** a model tester.
- **Symptom:** A program that killed a process of an exited client sometimes reported a lost kill, and exited with 1.
- **Cause:** [The query for the exit](bug-kill-of-exited-client-fails-exit.md) went to a random server, which may have started after it.
- **Fix:** It goes to the reachable server that joined first. That was not enough after a rolling restart of every server, so a server also
  gets the last 65,536 client exits when it is admitted.
- **Cost:** Up to 512 KiB per server and join.
- **Limit:** After all servers have been down at once, none knows of the exit, and the kill is reported as possibly lost.
- **Failed attempts:** None.
- **Tests:** `kill_of_exited_client_fails_after_restart.py` and `kill_of_exited_client_fails_after_full_restart.py` in `tests/cases/messages`
