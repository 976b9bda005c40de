# An update was lost if a remote `box-update!` had read the cell

- **Found by:** An independent model tester.
- **Symptom:** A store of a value that the procedure had read from another box overwrote a concurrent update.
- **Cause:** The procedure runs in a process at the home, whose reads were not reported.
- **Fix:** The report carries them, as a task's result does.
- **Cost:** None if the procedure reads no cell.
- **Test:** `tests/cases/cells/lost_update_through_remote_update_procedure.scm`.
