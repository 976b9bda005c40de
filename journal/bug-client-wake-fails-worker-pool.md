# Client wake fails worker pool

- **Found by:** an independent model tester.
- **Symptom:** A `send` from a client that had just woken raised node-down before its network had returned.
- **Cause:** Only messages to a sleeping client waited.
- **Fix:** For 30 s after a client wakes, its messages to servers that are not known to have failed join the backlog. The sender is told
  only if that time ends, or if the server fails.
- **Cost:** After a stall of a client, the report of a lost `send` can take 30 s if it reaches no server.
- **Tests:** tests/cases/messages/client_wake_fails_worker_pool.py
