# An exit waited for output to its own socket

**Found by** a model tester of [the new connections](socket-connections.md). **Test:** `connectors/exit_waits_for_output_to_own_socket`.

A temporary server now waited for its output, whose reader was the exiting client: two minutes, and the status 1. The client now ends its own connections first, and an exiting node keeps discarding
input after its output is delivered. Output to a listener of the same program that never accepts still waits for the timeout.
