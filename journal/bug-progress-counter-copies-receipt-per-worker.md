# A progress counter caused a copy of a large vector per worker

- **Found by:** A model tester.
- **Symptom:** 24 workers whose tasks captured one vector of 8 MB and a counter took about 200 MB per node.
- **Cause:** After [an identity fix](bug-large-private-copies-are-aliased-in-cell.md), any task that reached a cell got a distinct copy, up to 64 MB per sending node.
- **Fix:** That fix is narrowed: for a task, a copy has at most 2 MB, and a sending node has at most 8 MB of them.
- **Cost:** Beyond that, the receipts that tasks store in a cell are one object, as in 0.2.0.
- **Test:** The case `progress_counter_copies_receipt_per_worker`. `tasks_alias_large_receipts_in_cell` shows the cost and is an expected failure.
