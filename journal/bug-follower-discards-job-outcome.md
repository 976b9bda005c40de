# A follower discarded the outcome of a job

- **Found by:** an independent model reviewer, from the code; then reproduced.
- **Symptom:** A job ended while the machine that was later recovered was stopped. After `cluster recover --follow` on a machine that had
  its result, the job was `failed` or ran again, and the result was deleted.
- **Cause:** The adoption took any record of the job in the recovered catalog as a later use of the name.
- **Fix:** An outcome replaces a record of the same submission that is running, or lost with its node (`job_adoption.h`). Any other outcome of
  the recovered cluster stays.
- **Limit:** The time until the follower joins has its own entry, `bug-recovery-repeats-finished-job.md`.
- **Test:** `tests/cases/tasks/follower_discards_job_outcome.py`
