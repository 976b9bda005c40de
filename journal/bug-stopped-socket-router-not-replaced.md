# Stopped socket router not replaced

- **Found by:** an independent model tester.
- **Symptom:** With `--router-sockets`, a stopped router was not replaced, and monitors fired.
- **Cause:** The stall check read the positions of the ring.
- **Fix:** On a socket, a node sends probes that the router returns, and measures the time without input.
- **Cost:** Four probes a second per node, with that option only.
- **Tests:** tests/cases/messages/stopped_socket_router_not_replaced.py
