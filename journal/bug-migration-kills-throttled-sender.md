# Migrating a consumer killed its producer

- **Found by:** An independent model tester.
- **Symptom:** A producer that was only being slowed exited with `memory-limit` once its consumer had moved.
- **Cause:** The snapshot turned the backlog into examined messages, and the pause looked like a stall, so flow control
  reported a flood.
- **Fix:** Each message returns to its part of the mailbox, the flow state moves too, and a pause for migration counts
  as progress.
- **Cost:** None.
- **Test:** `tests/cases/migration/migration_kills_throttled_sender.py`.
