# A killed acceptor kept its address for 10 s

**Found by** a model tester. **Test:** `connectors/killed_remote_acceptor_keeps_listener_address`.

The callback of a withdrawn request keeps its port until the poller's timeout, which was 10 s for all sockets because a node may have thousands of idle connections. Listeners are few, and now use the 1 s of other ports. The address can still be in use for that second.
