# A rolling restart revives a client that had left its groups

- **Found by:** A model tester of the saved group clients, which caused it.
- **Symptom:** A client leaves its groups while machine c is down, and then crashes or sleeps. After a and b have restarted in turn and c starts, every lookup of those groups raises node-down.
- **Cause:** c discards its saved clients only if its table comes from a server that it knew. Otherwise it shares the stale entries.
- **Fix:** None was attempted. The saved clients stay, because without them a restart of the cluster gives a list without their members, and a wrong answer is worse than this error.
- **Cost:** None.
- **Test:** `tests/cases/messages/rolling_restart_revives_left_group_client.py`, an expected failure.
