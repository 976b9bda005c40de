# A learner with little free space deleted its former replica before it had caught up

- **Found by:** the model that fixed `bug-wiped-learner-cannot-recover.md`. A model tester reproduced it.
- **Symptom:** If the voter was lost just then, `cluster recover` succeeded on an empty database. Datasets returned from their commit markers,
  but a running job no longer existed.
- **Cause:** Keeping the former replica required twice the database plus 192 MB, while that replica held up to 128 MB of preallocated log.
- **Fix:** If space is short, the zero blocks of the former log become holes. The margin is 16 MB instead of 64 MB.
- **Cost:** One read of the log on the gateway's thread, only if space is short.
- **Still open:** If less than twice the database plus 144 MB is free even then, the former replica is deleted. For a small catalog that means about
  16 MB before the restart, or more if the file system has no holes. Keeping it would block puts until space is freed; that was not tried.
- **Test:** `tests/cases/catalog/learner_with_little_space_cannot_recover.py`, and the expected failure `learner_with_full_disk_cannot_recover.py`
