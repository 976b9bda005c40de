# A task saw a new dataset and an older cell

- **Found by:** An independent model tester.
- **Symptom:** A writer stored a rate and then put a dataset. A task that was given the dataset read the old rate.
- **Cause:** The task started with its caller's cached version of the cell, and receiving a dataset as an argument did not expire
  it.
- **Fix:** The cached reads are deleted: see [migration_causes_stale_cell_read](bug-migration-causes-stale-cell-read.md), also for
  the cost.
- **Test:** The case `dataset_task_reads_stale_cell` in `tests/cases`.
