# Drain to last server breaks pid

- **Found by:** an independent model tester.
- **Symptom:** After a drain had moved a process back to its home, the only server left, calls raised node-down.
- **Cause:** The home of a pid was never one of its registrars.
- **Fix:** The home is the last choice, so it is a registrar in a cluster of at most three servers.
- **Cost:** None.
- **Tests:** tests/cases/messages/drain_to_last_server_breaks_pid.py
