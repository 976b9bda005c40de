# `cluster restart` failed while an unused router was exiting

- **Found by:** CI, in `test_kills_and_pauses_break_no_guarantee` under ThreadSanitizer.
- **Symptom:** `cannot connect to router.socket: Connection refused`, and exit status 1.
- **Cause:** A router exits about 2 s after its last node. It closes its socket first, and holds its lock until etcd has stopped. A restart in between took it for running. A node retried a lost connection to its router, but not its first one.
- **Fix:** The first connection is retried too, and starts a router if none runs. This also covers a router that another process is replacing.
- **Cost:** None.
- **Failed attempts:** None. The failure was seen once before and wrongly left as a possible flake.
- **Test:** `test_restarted_node_waits_for_a_router_that_is_not_listening` in `tests/integration/test_router.py`.
