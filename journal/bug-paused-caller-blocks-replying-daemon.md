# Paused caller blocks replying daemon

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: A client with outstanding calls to a shared daemon is suspended. The daemon must keep answering
  another user's calls.
- **Cause:** A `reply` waits for the network, also for a suspended caller.
- **Fix:** none yet.
- **Test:** `tests/cases/messages/paused_caller_blocks_replying_daemon.py`, an expected failure.
