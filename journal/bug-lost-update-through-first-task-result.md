# The result of a task omitted a read from before the cell's first send

- **Found by:** An independent model tester.
- **Symptom:** A task returned a new box with its content, and a store of that content plus 1 overwrote a later update.
- **Cause:** Such a read is only a flag in the cell. Only `reply` looked for it, and sharing at the exit of a process
  did not advance its read clock.
- **Fix:** The results of tasks and jobs are searched as a reply is.
- **Cost:** One traversal of a result, if the process has shared a cell. A job copies its result once more.
- **Test:** The case `lost_update_through_first_task_result`, and `tests/scheme/cluster/captured_reads_test.scm`.
