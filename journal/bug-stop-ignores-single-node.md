# `cluster stop` succeeded while an `alate node` used the directory

- **Found by:** an independent model tester.
- **Symptom:** `cluster status` also showed that node as down.
- **Cause:** Both trusted the `cluster.json` of an earlier `cluster start`.
- **Fix:** They check whether a process other than the router holds the store. `stop` then fails and names it.
- **Test:** `tests/cases/catalog/stop_ignores_single_node.py`
