# A client's sleep failed a spawn

- **Found by:** a model developer, from an intermittent test.
- **Symptom:** A `spawn` whose process had not started when the client slept never started.
- **Cause:** Its pid came from a lease that ended with the epoch, and only plain messages were sent again.
- **Fix:** A woken client keeps a plain spawn in the backlog, like a message. An ended lease accepts spawns for 6 minutes, and
  keeps up to 4 MiB of signals for them. If it refuses one, the spawner is told.
- **Cost:** An ended lease is kept for 6 minutes instead of 1.
- **Tests:** `test_spawn_that_has_not_started_outlasts_a_sleep` in `tests/integration/test_client_sleep.py`
