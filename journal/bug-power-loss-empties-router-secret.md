# A power loss emptied `router.key`

- **Found by:** an independent model tester.
- **Symptom:** `cluster restart` succeeded, and the router then exited at every connection.
- **Cause:** The file was neither synced nor checked.
- **Fix:** It is replaced durably, and the router checks its length at the start.
- **Test:** `tests/cases/catalog/power_loss_empties_router_secret.py`
