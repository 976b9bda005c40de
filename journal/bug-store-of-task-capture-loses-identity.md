# A store in a cell copied an object that the task had captured

- **Found by:** An independent model tester.
- **Symptom:** After a task stored a captured record in a shared list, `memq` did not find it.
- **Cause:** The [fix for retained captures](bug-remote-update-retains-captured-data.md) made every store copy the parts
  of any capture.
- **Fix:** Only the result of a remote `box-update!` copies, and only from the capture of that update, which nothing
  else can refer to.
- **Cost:** As in 2491d04, a cell that holds an object of a task's capture keeps that capture alive.
- **Test:** `tests/cases/cells/store_of_task_capture_loses_identity.scm`.
