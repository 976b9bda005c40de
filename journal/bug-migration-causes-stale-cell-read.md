# Tasks read a stale cell after their caller migrated

- **Found by:** An independent model tester.
- **Symptom:** A process wrote a box, was moved while it computed, and started a map. Its tasks read the old content.
- **Cause:** Reads were served from a node's replica while the process had not interacted, and tasks started with their caller's
  versions. The argument that nobody could tell needed every source of ordering to count as an interaction, and migration lost
  that flag.
- **Fix:** Every read goes to the home. The replica, its validation, the read cache of the VM and of native code, and the
  simulator's model of them are deleted. Concurrent reads of one node are still combined.
- **Cost:** A remote read is a round trip, and a loop that reads a shared cell is not vectorized. A notice names a variable that a
  loop keeps reading.
- **Test:** The case `migration_causes_stale_cell_read`, and `tests/scheme/cluster/shared_reads_test.scm`, which counts the
  requests of a read loop.
