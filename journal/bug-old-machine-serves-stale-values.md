# A machine of the old cluster served clients after a recovery

- **Found by:** an independent model tester.
- **Symptom:** Clients that listed both machines read the old value of a name.
- **Cause:** A node that is in its own `--join` founds a cluster although its other seeds refuse it, and
  clients did not compare cluster ids.
- **Fix:** The handshake carries the ancestors of a cluster id. A node whose peer descends from its cluster
  fails to start, or exits after 5 to 10 s without a quorum. For clients, see bug-client-merges-clusters.md.
- **Cost:** A protocol change.
- **Test:** `tests/cases/catalog/old_machine_serves_stale_values.py`
