# A node that had missed 64 MiB of changes never regained the catalog

- **Found by:** an independent model tester.
- **Symptom:** After a pause during 50,000 puts, its listings failed and it served dropped datasets, with no
  fault left.
- **Cause:** The backlog of a watch was one message. It exceeded the limit of the connection, which closed,
  and the node asked for it again.
- **Fix:** A watch whose backlog exceeds 32 MiB ends as compacted, and its owner lists the prefix in pages.
- **Cost:** Such a node reads the whole prefix again.
- **Test:** `tests/cases/catalog/paused_node_never_regains_catalog.py`
