# An exit discarded a server's socket output

**Found by** a model tester. **Test:** `connectors/exit_discards_socket_output_of_temporary_server`.

The peer got 128 KB of 1 MB, and the client exited with 0. [The design of connections](socket-connections.md) has the cause and the fix.
