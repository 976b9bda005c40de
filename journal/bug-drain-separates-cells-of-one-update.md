# A drain made `box-update!` raise

- **Found by:** An independent model tester.
- **Symptom:** A procedure that read a second cell of its node raised "may not block or use another proxy" during a
  drain, which ended its daemon.
- **Cause:** A daemon and each of its cells move separately, so one cell can be a proxy at the home of the other.
- **Fix:** The procedure may wait for another cell if its node is draining or either cell has moved. Its request
  bypasses the combiner, where it could wait behind a write that waits for the update.
- **Cost:** Such an update excludes writers for a round trip per access. Two that each write the box of the other raise
  after 10 s instead of at once.
- **Test:** `drain_kills_daemon_in_box_update.py` and `drain_separates_cells_of_one_update.py` in
  `tests/cases/migration/`.
