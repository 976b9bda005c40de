# A value in nested data lost an update

- **Found by:** An independent model tester.
- **Symptom:** A read was stored in a row of a local matrix, and the matrix in the cell, over a concurrent update.
- **Cause:** The analysis follows a mutation only if the variable is the mutator's first argument.
- **Fix:** See [the last-read rule](bug-known-lost-update-through-indirect-read.md), also for the cost.
- **Test:** The case `lost_update_in_nested_data` in `tests/cases`.
