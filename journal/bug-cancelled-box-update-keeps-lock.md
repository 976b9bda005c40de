# A remote box-update! outlived its caller

- **Found by:** An independent model tester.
- **Symptom:** After a task with an endless update was cancelled, other writers waited for ever.
- **Cause:** The process at the home was not tied to the caller.
- **Fix:** When the caller's request ends without an answer, its node withdraws it, and the home kills the process. The home also
  does so if the caller's node is down. The process and its children end with a cancelled task.
- **Test:** The case `cancelled_box_update_keeps_lock` in `tests/cases`.
