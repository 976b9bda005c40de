# A task's read replaced a read from before the cell's first send

- **Found by:** An independent model tester.
- **Symptom:** `(set-total! (+ (get-total) (await task)))` overwrote the task's update with no error.
- **Cause:** Importing the task's reads created the log entry, and only a new entry was checked for a read before
  sharing.
- **Fix:** That check runs at the process's own first access, and overrides imported reads.
- **Cost:** None.
- **Test:** The case `lost_update_after_task_read` in `tests/cases`.
