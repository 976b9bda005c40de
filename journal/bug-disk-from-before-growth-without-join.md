# A disk from before the cluster grew confirmed a second value

- **Found by:** a model tester.
- **Symptom:** The first machine was rolled back, and started without `--join` while the others were cut off.
- **Cause:** Its list of members named only itself, so it waited for nobody.
- **Fix:** [It waits for the operator](lone-machine-restart.md), unless its command declares it alone.
- **Test:** `catalog/disk_from_before_growth_without_join`, `RollbackTest`
