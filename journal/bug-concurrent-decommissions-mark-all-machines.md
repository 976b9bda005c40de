# Two `decommission` commands marked every machine

- **Found by:** an independent model tester.
- **Symptom:** Neither ended, and large puts failed.
- **Cause:** The check for a remaining store and the mark were separate transactions.
- **Fix:** The mark is conditional on the remaining store having none, and the command checks again after a
  conflict.
- **Test:** `tests/cases/catalog/concurrent_decommissions_mark_all_machines.py`
