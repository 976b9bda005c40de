# A disk that was rolled back votes

- **Found by:** the model that fixed `bug-old-disk-votes-and-loses-put.md`.
- **Symptom:** Machines a and c confirm a put while b is down. c's block device is rolled back, and b and c start without a.
  The name takes another value.
- **Cause:** The disks of b and c are exactly as if the put had never happened.
- **Fix:** None is possible while a majority that returns with its disks must resume by itself: b and c have the same
  inputs in both histories. It would need a counter outside the disk, or every voter at each restart.
- **Test:** `tests/cases/catalog/rolled_back_disk_votes.py`, an expected failure.
