# A store in a closure lost an update

- **Found by:** An independent model tester.
- **Symptom:** A lambda that was passed to a user procedure stored a value from an earlier read, over a concurrent update.
- **Cause:** The analysis ends at a lambda that escapes.
- **Fix:** See [the last-read rule](bug-known-lost-update-through-indirect-read.md), also for the cost.
- **Test:** The case `lost_update_in_closure` in `tests/cases`.
