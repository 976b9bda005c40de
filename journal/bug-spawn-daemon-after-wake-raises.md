# `(nodes)` and `(spawn-daemon thunk)` raised just after a client's sleep

- **Found by:** a model tester.
- **Symptom:** Both raised "no server is reachable" if the network returned over 3.5 s after the wake, where `spawn` waits.
- **Cause:** `nodes`, from which `spawn-daemon` selects a server, did not consider the wake.
- **Fix:** It waits for the network for up to 30 s after the wake.
- **Cost:** In that time, its error is delayed.
- **Test:** `tests/cases/messages/spawn_daemon_after_wake_raises.py`
