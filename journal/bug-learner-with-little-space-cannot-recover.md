# A learner with little free space deleted its former replica before it had caught up

- **Found by:** the model that fixed `bug-wiped-learner-cannot-recover.md`. A model tester reproduced it.
- **Symptom:** If the voter was lost just then, `cluster recover` succeeded on an empty database. Datasets returned from their commit markers,
  but a running job no longer existed.
- **Cause:** Keeping the former replica required twice the database plus 192 MB, while that replica held up to 128 MB of preallocated log.
- **Fix:** If space is short, the zero blocks of the former log become holes. The margin is 16 MB instead of 64 MB.
- **Cost:** One read of the log on the gateway's thread, only if space is short.
- **Second fix:** If space is short even then, the former replica is deleted only if two machines have voters.
- **Its cost:** A learner of two machines that has no space for both replicas stays out of date until the operator frees some. Puts raise
  meanwhile if it has no space for commit markers either.
- **Tests:** `learner_with_little_space_cannot_recover.py` and `learner_with_full_disk_cannot_recover.py` in `tests/cases/catalog`
