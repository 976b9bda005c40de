# `alate top` omitted a machine that did not return from a power loss of all machines

- **Found by:** an independent model tester.
- **Symptom:** Two of three machines returned. `top` and `alate_server_up` omitted the third, so no alert fired.
  A decommissioned machine also left the list one sample late.
- **Cause:** The list of down servers was gossip in memory, and it read the catalog only for its next call.
- **Fix:** Each server keeps a catalog record, which it refreshes hourly and deletes when it drains. The list reads the
  records of unreachable stores, and waits up to 0.5 s for the catalog.
- **Cost:** One catalog write per server and hour.
- **Test:** `tests/cases/catalog/top_forgets_machine_after_power_loss.py`
