# The last machine could not restart with its `--join`

- **Found by:** an independent model tester.
- **Symptom:** After the only other machine was decommissioned and stopped, a restart failed with "cannot join the cluster".
- **Cause:** A store forgets the addresses of decommissioned peers, and a store without peer addresses counted as new.
- **Fix:** A store that has a record of any peer starts alone after the usual wait.
- **Cost:** None.
- **Test:** `tests/cases/catalog/last_machine_cannot_restart.py`
