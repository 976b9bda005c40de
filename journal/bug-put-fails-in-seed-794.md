# A put failed in the simulator although its caller had a quorum

- **Found by:** the simulator. Seeds 794, 666513 and 695898 replay at a1f25c63. Not reproduced on real nodes.
- **Symptom:** A put raised a limit error while one disk was full and one link between servers had just failed.
- **Cause:** A coordinator named itself as the node to replace only if a store was unreachable before the write. One that it lost during the copy did not
  count, and with a full disk the failure is a limit error, which the caller does not otherwise retry.
- **Fix:** A copy that fails with node-down counts too, so the caller tries another coordinator.
- **Cost:** If that machine has really failed, the limit error comes after the other coordinators have been tried.
- **Test:** `APutBesideAFullDiskLeavesACoordinatorThatHasJustLostAMachine`
