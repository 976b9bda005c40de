# A second read hid a read from before the first send

- **Found by:** A model tester.
- **Symptom:** A task stored a stale value, if its parent had read the cell before the cell's first send and again after a conflicting write.
- **Cause:** The read of an unshared cell is not logged, so the task inherited the parent's last read in its place.
- **Fix:** If a variable was bound before the first send of a cell that it names, it stands for the cell's initial version.
- **Cost:** A comparison per named cell and send, and a lookup if the read clock has advanced.
- **Failed attempts:** Without the test of the time of the send, a read in a branch that was not taken caused a false conflict.
- **Test:** The case `lost_update_through_local_task_helper`.
