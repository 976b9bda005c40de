# The first spawn after a wake raised

- **Found by:** an independent model tester.
- **Symptom:** A `spawn` raised node-down while the network of a woken client was returning, if it had no lease on that server.
- **Cause:** Only a spawn that already had a pid [waited for the network](bug-client-sleep-fails-spawn.md).
- **Fix:** A plain spawn also waits for its lease, for 30 s after the wake.
- **Cost:** In those 30 s it raises late if the server is unreachable and not known to be down.
- **Tests:** `tests/cases/messages/first_spawn_after_wake_raises.py`
