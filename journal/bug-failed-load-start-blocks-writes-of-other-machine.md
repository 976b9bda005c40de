# A failed --load start counted as a crash

**Found by** a model tester. **Test:** `operations/failed_load_start_blocks_writes_of_other_machine`.

Of two machines, the other refused every put. The same exception skipped the record of an orderly stop; see [its fix](bug-failed-load-start-fails-jobs.md).
