# Spawn daemon reads cells serially

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: `spawn-daemon` does not take a round trip for each of 5,000 captured boxes of one server. The
  control uses `spawn`.
- **Cause:** The check for objects of a client reads each cell in turn.
- **Fix:** none yet.
- **Test:** `tests/cases/messages/spawn_daemon_reads_cells_serially.scm`, an expected failure.
