# A reset machine took the id of its former cluster

- **Found by:** an independent model tester.
- **Symptom:** Two machines were decommissioned, reset and started as a new cluster. They served the former
  one's datasets and failed its running job.
- **Cause:** The leader dialed the addresses of former members for good, and an empty store took the id of any
  peer.
- **Fix:** The address of a decommissioned store is forgotten once it has stopped. An empty store takes the id
  of a peer that dialed it only if it is in its own `--join`, and only after its other addresses had 1.5 s to
  answer. A machine that was reset without `decommission` and lists itself still rejoins, because that is also
  how the first machine is replaced.
- **Test:** `tests/cases/catalog/reset_machine_rejoins_former_cluster.py`
