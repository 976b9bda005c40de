# A restarted machine restored a client whose exit the cluster had seen

- **Found by:** A model tester. It is a regression of 43f92ca7.
- **Symptom:** A client with members exited while machine c was down. After a rolling restart of the others, c started, and the lookups of the
  groups whose registrar it was raised node-down for up to 5 minutes.
- **Cause:** A server discarded its restored entries only if a server named in the file was still running.
- **Fix:** It also discards the clients in the history of exits that it gets at its admission. Rolling restarts preserve that history.
- **Cost:** One search of that history for each restored client.
- **Still open:** The history is not saved. If all the other machines are down together before c starts, nothing says that the client has exited,
  and its groups raise until the file is 5 minutes old. By the code, the same holds for a client that left its groups while c was down, and has slept
  since before a rolling restart; that was not run. Ignoring c's file would omit members, as in `bug-staggered-restart-omits-client-group-members.md`.
- **Tests:** `restart_revives_exited_group_client.py` in `tests/cases/messages`. `cluster_restart_revives_exited_group_client.py` is an expected failure.
