# A kill for an exited client failed the exit

- **Found by:** an independent model tester.
- **Symptom:** A program that killed a process of a client that had exited normally reported a lost kill, and exited with 1.
- **Cause:** [The report of lost kills](bug-client-exit-loses-kill.md) omits nodes that have exited, but only servers learn of
  every exit of a client.
- **Fix:** The exit first asks a server about each such client.
- **Cost:** One round trip.
- **Tests:** `tests/cases/messages/kill_of_exited_client_fails_exit.py`
