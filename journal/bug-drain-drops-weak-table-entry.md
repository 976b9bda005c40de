# A drain made a weak table drop the entry of a reachable box

- **Found by:** An independent model tester.
- **Symptom:** After the box had moved to another node, its entry was missing.
- **Cause:** Holders of a moved cell refer only to its successor, so the original key was collected.
- **Fix:** A node records the id of each cell that moves while it is a weak key, and its tables keep such entries.
- **Cost:** One id per such cell, for the life of the node.
- **Test:** `tests/cases/values/drain_drops_weak_table_entry.py`.
