# `spawn-daemon` took a round trip for each captured cell

- **Found by:** An independent model tester.
- **Symptom:** A thunk that captured 5,000 boxes of one server took 5,000 round trips.
- **Cause:** The check for objects of a client read each cell in turn, from the caller.
- **Fix:** Each home searches its own cells in one request, and returns the cells of other nodes that they reach. No
  content is transferred.
- **Cost:** A chain of cells that alternates between homes still takes a round trip per link.
- **Test:** `tests/cases/messages/spawn_daemon_reads_cells_serially.scm`, and
  `tests/scheme/cluster/nested_cells_test.scm`.
