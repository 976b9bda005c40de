# A reused machine with unchanged options made a second cluster

- **Found by:** a model tester.
- **Symptom:** The host in a shared `--join` was decommissioned, reset and started. Its clients bound existing names to other values.
- **Cause:** A store ignores the cluster that has decommissioned its predecessor.
- **Fix:** It does so [only if its `--join` has changed](lone-machine-restart.md#reset-machines).
- **Test:** `operations/reused_join_machine_founds_second_cluster`
