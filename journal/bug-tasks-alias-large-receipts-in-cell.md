# The receipts that tasks store in a cell become one object

- **Found by:** The model developer of [a memory fix](bug-progress-counter-copies-receipt-per-worker.md), as its cost.
- **Symptom:** The tasks of two processes each store their copy of a vector of 4 MB. The cell has one object twice.
- **Cause:** Every task has the low limits that suit one that only adds to a counter.
- **Failed attempt (83103e0b):** A search of the captured code for a store other than atomic arithmetic gave such a task limits that grew with the memory share.
  The case passed, but the search cannot tell what is stored: tasks that store an integer [exceeded a server's share](bug-receipt-copies-exceed-share-of-smaller-server.md). It was undone.
- **Failed extensions of it,** for a task that stores through a procedure from a remote cell: Following the content of a local cell to a closure did not pass that case. Counting every remote cell as a store passed it, but
  `progress_counter_copies_receipt_per_worker` took 220 MB per node. Counting one only if the code names `unbox` passed both, but the same 24 workers took 219 MB
  per node, instead of under 100 MB, if their tasks read the counter.
- **Test:** `tasks_alias_large_receipts_in_cell` is an expected failure.

What is open above has since been closed: see [identity](identity.md).
