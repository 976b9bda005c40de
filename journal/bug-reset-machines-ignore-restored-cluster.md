# Machines that were reset for a restore bootstrapped an empty cluster

- **Found by:** an independent model reviewer, from the code; then reproduced.
- **Symptom:** A backup was recovered on a host outside the shared `--join` list. The listed machines, which were reset, made a second cluster
  without the data.
- **Cause:** They look like a first start unless a member dials them, and the recovery erased the members' addresses.
- **Fix:** A member saves its own address, and the recovery keeps that and the others'. The recovered store dials each until a store with a cluster id
  answers there, or its store is decommissioned. So a copy that is recovered beside the running original leaves it alone.
- **Cost:** Two fields in `member.json`. A backup by 0.2.0 lacks the copied machine's own address.
- **Still open:** Machines that start before the recovered one, and list only each other, make a new cluster. They have the same files, options
  and messages as after a reset of the whole cluster, when they must do so. Nor may they change clusters later, because that would lose
  their own puts, and let a restored copy take over a running cluster. `reset_machines_start_before_recovered_one.py` is an expected failure.
- **Why no fix exists:** One operator resets a and b to start afresh, and then recovers the old backup on c to inspect it. Another wants a
  restore, and starts a and b too early. They run the same commands on the same files. The first is promised that machines with different
  cluster ids refuse each other, so the second cannot get a merge. Merging only a cluster without puts does not help: it has jobs, processes
  and clients, and has answered that the names are unused. Only the documented order, or c in `--join`, states the intent.
- **Fixed later:** by requiring [another command](lone-machine-restart.md) for a fresh start.
- **Test:** `reset_machines_ignore_restored_cluster.py` and `restored_copy_disturbs_original.py` in `tests/cases/catalog`.
