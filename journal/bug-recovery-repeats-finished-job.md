# After a forced recovery, a finished job failed or ran again

- **Found by:** the model that fixed `bug-follower-discards-job-outcome.md`.
- **Symptom:** Until a machine with its outcome followed, the job was `failed`, or started again and repeated its effect.
- **Cause:** The recovered catalog showed it as running, and its node was gone, so it was taken over at once.
- **Fix:** Each store records when its markers have been adopted (`adoption_registry.h`). A job from before the recovery is taken over
  only once every machine label has such a store, or is decommissioned. The documented steps of a recovery and a restore end in that state.
- **Cost:** Unfinished jobs wait for those steps. After 30 s, `job-result` raises an error that names the machines.
- **Limits:** Of several stores with one label, the first ends the wait. A catalog that only 0.2.0 has written has no `history`, so its
  first recovery does not wait. An outcome that only lost machines had cannot be restored.
- **Test:** `tests/cases/tasks/recovery_repeats_finished_job.py`. `follower_discards_job_outcome.py` now decommissions the follower
  first, to reach the state that it tests.
