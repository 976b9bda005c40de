# A process's own update of a moved box counted as a conflict

- **Found by:** An independent model tester.
- **Symptom:** On the new home of a box, a store raised after a read and a `box-update!` by the same process.
- **Cause:** The update was logged under the successor's id, and the read under the original one.
- **Fix:** Both use the id of the box that the program holds.
- **Test:** The case `moved_cell_reports_false_conflict` in `tests/cases`.
