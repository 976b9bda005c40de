# A daemon that was leaving a client was lost in a long sleep

- **Found by:** A model developer, from the documented timeout. Only the simulator shows it.
- **Symptom:** A client committed the migration of a daemon or of the process of another client, and was unreachable for
  over 10 minutes before the commit arrived. The process never started.
- **Cause:** The destination discarded the snapshot, on the assumption that the process belonged to its source and had
  been killed.
- **Fix:** The state names the owner. The timeout applies only if that is the source or has been abandoned.
  Clients are not told of the exits of other clients, so a client that holds a snapshot asks a server every 30 s.
- **Cost:** If such a source has crashed unnoticed, the destination keeps the snapshot, and a server's drain lists it and fails.
- **Test:** `LateCommit` in `tests/unit/cluster/simulation/redelivery_test.cpp`.
