# A close waited forever for an echoing peer

**Found by** a model tester. **Test:** `connectors/socket_close_and_exit_wait_forever_for_stalled_peer`.

Neither `close-port` nor the exit ended in 150 s. Both now take under a second. [The design of connections](socket-connections.md) has the cause and the fix.
