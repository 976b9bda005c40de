# An empty machine merged two clusters

- **Found by:** an independent model tester.
- **Symptom:** After empty machines had started with both in `--join`, clients of one cluster read the other's
  values.
- **Cause:** A store with no id connected to both, and kept the connections, so gossip merged the memberships.
- **Fix:** Routers connect only with equal ids, and close the connections of id zero once they have one.
- **Cost:** The first join of an empty store may need one retry of 100 ms.
- **Test:** `tests/cases/catalog/joining_machine_merges_clusters.py`
