# Dropped sockets kept unbounded memory

**Found by** a model tester. **Test:** `connectors/dropped_socket_output_exceeds_max_memory`.

A server of 512 MB reached 1,044 MB. [The design of connections](socket-connections.md) has the cause and the fix.
