# alate kill ignored a paused server

- **Found by:** an independent model tester.
- **Symptom:** it printed `killed 0 processes` and exited with 0, and the daemon there lived on.
- **Cause:** only live servers were asked or counted.
- **Fix:** a server that is down, and has not exited, been replaced or been decommissioned, is reported and gives exit status 1.
- **Cost:** None.
- **Tests:** `tests/cases/tasks/kill_skips_paused_server.py` and `tests/cases/catalog/kill_fails_after_decommission.py`.
