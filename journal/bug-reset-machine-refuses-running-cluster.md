# A reset machine neither rejoined nor made a cluster

- **Found by:** a model tester, who attacked the fixes of recoveries and restarts.
- **Symptom:** It had been decommissioned while it was stopped, and got no catalog.
- **Cause:** Only a store that knew of its decommission rejoined with an unchanged `--join`.
- **Fix:** Any reset store does.
- **Test:** `operations/reset_machine_refuses_running_cluster`
