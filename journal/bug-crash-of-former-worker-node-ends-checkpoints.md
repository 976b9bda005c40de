# The crash of a former worker's node ended a job's checkpoints

- **Found by:** a model tester, in the design of [job-termination-detection.md](job-termination-detection.md).
- **Symptom:** After its next remote spawn, the job never stored a checkpoint again, although an earlier one had proved that the silent server had nothing of it.
- **Cause:** Each proof asked every node that the job's attempt had ever used.
- **Fix:** A successful proof records each participant's event count, and each destination has the sender's count at the last departure. At a proof only the main process exists, so the next proof starts at its executor and follows only later departures.
  The counts come from one counter per node, so they also increase for an attempt that is forgotten and tracked again. If a participant has exited, all joined nodes are asked, as before.
- **Options:** Clearing the lists after a proof needs a third round, and races with a new spawn. A timeout is wrong for a live attempt, whose worker may return. Neither was built.
- **Cost:** One varint per destination in a reply. Later proofs ask fewer nodes.
- **Limits:** A server that falls silent before any proof has covered its last worker is still an obstacle.
- **Test:** `crash_of_former_worker_node_ends_checkpoints`, `JobCheckpoints.WaitForASilentNodeOnlyIfItGotAProcessSinceTheLastProof`
