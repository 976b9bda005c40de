# `box-update!` hung on the node that its box had just moved to

- **Found by:** An independent model tester.
- **Symptom:** A drain moved a box to a task's node while the task waited for the claim of its first effect. The task
  never returned.
- **Cause:** The resumed call used the cell as a proxy without checking again.
- **Fix:** The call resolves the cell once, and `box-update!` starts again if it is local.
- **Cost:** None.
- **Test:** `tests/cases/cells/box_update_hangs_after_cell_arrival.py`.
