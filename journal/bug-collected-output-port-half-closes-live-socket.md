# A collected output port ended a live feed

**Found by** a model tester. **Test:** `connectors/collected_output_port_half_closes_live_socket`.

A subscriber got 18 of 60 lines and a normal end of file. [The design of connections](socket-connections.md) has the cause and the fix.
