# A read before the first send of a cell was missed

- **Found by:** A model tester.
- **Symptom:** A store overwrote another process's update with no error, if a callee read the cell, sent it and read it again, or if a procedure value under a test of the cell first sent it.
- **Cause:** An unshared read had no time, and no test pinned one.
- **Fix and cost:** See [lost-update-first-send.md](lost-update-first-send.md).
- **Test:** The case `lost_update_of_read_before_first_send`, and `test_lost_updates.py`.
