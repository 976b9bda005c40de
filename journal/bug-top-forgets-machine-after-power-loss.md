# `alate top` omits a machine that did not return from a power loss of all machines

- **Found by:** an independent model tester.
- **Symptom:** Two of three machines returned. `top` and `alate_server_up` omitted the third, so no alert fired.
  `cluster status` does show it as a voter that is down.
- **Cause:** The list of down servers is gossip in memory. The catalog records stores and machines, but no node names.
- **Fix:** None yet, and none was tried. It needs a catalog record per node, which is deleted after a drain or a day.
- **Test:** `tests/cases/catalog/top_forgets_machine_after_power_loss.py`, an expected failure.
