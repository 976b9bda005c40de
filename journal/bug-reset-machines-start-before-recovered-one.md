# Machines that were reset for a restore made an empty cluster

- **Found by:** a model tester.
- **Symptom:** They started before the recovered machine, with a `--join` list of each other.
- **Cause:** That looked like a first start.
- **Fix:** [A reset directory prevents the bootstrap of a list](lone-machine-restart.md#reset-machines).
- **Test:** `catalog/reset_machines_start_before_recovered_one`
