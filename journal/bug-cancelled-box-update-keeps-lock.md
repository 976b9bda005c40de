# A remote box-update! outlived its caller

- **Found by:** An independent model tester.
- **Symptom:** After a task with an endless update was cancelled, other writers waited for ever.
- **Cause:** The process at the home was not tied to the caller.
- **Fix:** Every 250 ms while a request is in flight, the caller's node asks the home to kill the updates that nobody waits for.
  The home also kills them if the caller's node is down.
- **Test:** The case `cancelled_box_update_keeps_lock` in `tests/cases`.
