# A concurrent drop was reported as the loss of every holder

- **Found by:** An independent model tester.
- **Symptom:** With no fault, `dataset-nodes` raised node-down during a drop. Without disks, so did `dataset-ref` while
  the name was put again.
- **Cause:** A refusal of a dropped record, a lookup that a drop had overtaken, and a holder that had not yet heard of
  its own commit all counted as a loss.
- **Fix:** The first two read the record again. A holder whose value is staged waits up to 1 s for the commit before it
  reports that it has none.
- **Cost:** None.
- **Test:** `tests/cases/datasets/concurrent_drop_reported_as_node_down.py`.
