# A reset read as the end of the input

**Found by** a model tester. **Test:** `connectors/socket_reset_reads_as_end_of_file_after_write`.

"GLOBEX 2050.75" was read as the whole line "GLOBEX 20". [The design of connections](socket-connections.md) has the cause and the fix.
