# The receipts that tasks stored in a cell became one object

- **Found by:** The developer of [a memory fix](bug-progress-counter-copies-receipt-per-worker.md), as its cost.
- **Symptom:** The tasks of two processes each stored their copy of a vector of 4 MB. The cell had one object twice.
- **Cause:** Every task had the low limits that suit one that only adds to a counter.
- **Fix:** `may_store_object` searches the captured code for a store other than atomic arithmetic. Such a task gets limits that grow with the memory share.
- **Cost:** 24 workers whose tasks capture 8 MB and call `box-update!` or `cons` onto a variable take 220 MB per node instead of 35 MB, or 85 MB with
  `--max-memory=256M`. Counters that use `box-add!` or `(set! x (+ x 1))` cost nothing more.
- **Still open:** The search does not follow the contents of cells, which may be on another node.
- **Failed attempts:** Following the content of a local cell to a closure did not pass the case, whose cell is remote. Counting every remote cell as a store passed it, but
  `progress_counter_copies_receipt_per_worker` took 220 MB per node. Counting one only if the code names `unbox` passed both, but the same 24 workers took 219 MB
  per node, instead of under 100 MB, if their tasks read the counter.
- **Test:** The case `tasks_alias_large_receipts_in_cell`. `tasks_alias_receipts_through_stored_procedure` is an expected failure.
