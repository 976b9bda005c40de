# A node got its former id after a power loss

- **Found by:** an independent model tester.
- **Symptom:** A job stayed `running` with no runner.
- **Cause:** The id has the router's id and a start count, whose file was not synced.
- **Fix:** A `cluster restart` that finds no process running saves a new router id. That avoids a sync at the
  start of each node.
- **Test:** `tests/cases/catalog/power_loss_reuses_node_id.py`
