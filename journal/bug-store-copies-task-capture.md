# Each store transferred a task's capture again

- **Found by:** An independent model tester.
- **Symptom:** 2,000 tasks that each stored a reference to one captured curve of 56 KB transferred 112 MB.
- **Cause:** The same copy as in [the loss of identity](bug-store-of-task-capture-loses-identity.md).
- **Fix:** See there.
- **Cost:** See there.
- **Test:** `tests/cases/cells/store_copies_task_capture.scm`.
