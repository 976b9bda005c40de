# A decommissioned machine returned unnoticed

- **Found by:** an independent model tester.
- **Symptom:** It started with its data, stored nothing, and reported no under-replicated file, so the guide's backup of it was empty.
- **Cause:** `cluster status` did not show the mark.
- **Fix:** Its storage line says so instead, with the steps to reuse the machine. The start is not refused, because such a machine may have
  the only replicas of files that must still move.
- **Cost:** One more byte in a node's report to its gateway.
- **Test:** `tests/cases/catalog/decommissioned_machine_returns_unnoticed.py`
