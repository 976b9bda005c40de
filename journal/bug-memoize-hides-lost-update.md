# `memoize` hid a lost update

**Found by** a model tester of the change that made `memoize` compare the cells that an argument reaches. **Tests:** `cells/memoize_hides_lost_update` and `cells/memoize_reads_cell_and_rejects_store`.

Those comparisons were logged reads. So a memoized call between a read and a store replaced the process's last read, and the stale store succeeded. A process that had never read the cell
could also have its store refused. The comparison now uses `%peek-cell`, which logs nothing. If the memoized procedure really reads the cell, its own call has logged that, and a hit means that
the content is the same.
