# Replicas used every inode of a disk

- **Found by:** An independent model tester.
- **Symptom:** The catalog stopped at its next restart or snapshot, so not even a drop could free space.
- **Cause:** The catalog's reserve counted only bytes.
- **Fix:** It also has 4,096 inodes, or a quarter of a smaller file system.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/datasets/replicas_exhaust_inodes.py`.
