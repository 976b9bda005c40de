# The put of a killed process undid a drop

- **Found by:** An independent model tester.
- **Symptom:** A dropped dataset existed again after a paused coordinator resumed.
- **Cause:** The caller confirmed any attempt whose reply it had not received, even if its process had ended or the put
  had timed out.
- **Fix:** Before a commit over a tombstone, the caller checks that the process still waits. A task without effects also
  asks its callers whether its attempt is current.
- **Cost:** A round trip to each enclosing caller, for a task that restores a dropped dataset.
- **Test:** `tests/cases/datasets/killed_put_undoes_drop.py`.
