# A read from a vanished peer took 15 minutes after a write

**Found by** a model tester. **Test:** `connectors/socket_read_after_request_outlasts_two_minutes`.

It now raises after 120 s (one run; CI skips the case for its length). [The design of connections](socket-connections.md) has the cause and the fix.
