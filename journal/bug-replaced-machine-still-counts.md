# A replaced machine still counted in the majority of a write

- **Found by:** An independent model tester.
- **Symptom:** With one more machine drained and stopped, every large put failed.
- **Cause:** The majority was taken over every store that had not been decommissioned.
- **Fix:** Lost stores do not count, but a cluster of several machines still needs two copies. The key `lost/STORE`
  tells the nodes that start later.
- **Cost:** One more listing per refresh of the stores.
- **Test:** `tests/cases/datasets/replaced_machine_still_counts.py`.
