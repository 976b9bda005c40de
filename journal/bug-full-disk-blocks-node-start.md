# A node did not start on a full disk

- **Found by:** An independent model tester.
- **Symptom:** `cluster restart` stopped a healthy node and could not start it.
- **Cause:** Each start wrote its start count to a new file.
- **Fix:** The record has a fixed size and is overwritten in place.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/datasets/full_disk_blocks_node_start.py`.
