# A drain ended while its node held signals for an unreachable server

- **Found by:** a model tester.
- **Symptom:** The node was stopped, and a message and a kill whose sender had exited were lost with no report.
- **Cause:** The drain counted only the backlogs for reachable nodes, and no parked kill.
- **Fix:** It lists each such server until that returns, is replaced, or has been unreachable for 5 minutes.
- **Cost:** After a power loss, such a drain exits with 1 for up to 5 minutes, and SIGTERM waits for its timeout.
- **Test:** `tests/cases/migration/drain_discards_signals_for_unreachable_server.py`
