# A dataset kept one holder after overlapping faults

- **Found by:** the simulator.
- **Symptom:** Its substitute did not load it until the servers next changed.
- **Cause:** The record changed after the store's leader had seen a holder fail, and before the substitute had. The substitute ignored the record, and
  only a change of the leader's view assigned substitutes.
- **Fix:** A node whose view of the servers changes asks its leader to assign substitutes again.
- **Cost:** One message per node, and usually one more scan per store, after each change of the servers.
- **Test:** `Partition.ASubstituteThatSeesAnExitLateLoadsTheDatasetsCommittedMeanwhile`
