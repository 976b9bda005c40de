# A follower discarded the outcome of a job

- **Found by:** an independent model reviewer, from the code; then reproduced.
- **Symptom:** A job ended while the machine that was later recovered was stopped. After `cluster recover --follow` on a machine that had
  its result, the job was `failed` or ran again, and the result was deleted.
- **Cause:** The adoption took any record of the job in the recovered catalog as a later use of the name.
- **Fix:** An outcome replaces a record of the same submission that is running, or lost with its node (`job_adoption.h`). Any other outcome of
  the recovered cluster stays.
- **Cost:** Until the follower joins, a client can see `failed` for a job that then is `done` again, and a job whose claim the catalog
  missed can start again. Delaying takeovers until every machine has followed was rejected: a machine that was lost or reset never does.
- **Test:** `tests/cases/tasks/follower_discards_job_outcome.py`
