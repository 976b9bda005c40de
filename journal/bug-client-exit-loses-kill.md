# Client exit loses kill

- **Found by:** an independent model tester.
- **Symptom:** A program that calls `kill` during an outage and then ends exits with 0, and the target keeps running.
- **Cause:** The signal is parked for a retry once the node is down, and the exit neither waits for parked signals nor reports them.
- **Fix:** Open, for lack of time. Reporting every parked kill would also fail programs that only clean up processes of a crashed node.
- **Cost:** None.
- **Tests:** tests/cases/messages/client_exit_loses_kill.py
