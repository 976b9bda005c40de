# A job that `alate kill` stopped could end as `done`

- **Found by:** An independent model tester.
- **Symptom:** About one kill in four left the job `failed`, or `done` with the value of its error handler.
- **Cause:** The command killed the tasks first, and cancelled the jobs afterwards.
- **Fix:** In a first round, all servers at once cancel the matching jobs that they run.
- **Cost:** One more round trip. See also `bug-kill-with-paused-server-ends-job-as-done.md`.
- **Failed attempts:** Cancelling the jobs one at a time through the catalog before the kill. A second model tester showed that a parent job then saw its children cancelled and stored a partial total, and that 1,500 jobs delayed the kill by 21 s.
- **Test:** `killed_job_ends_as_done.py`, `killed_parent_job_ends_as_done.py` and `kill_waits_for_each_job.py` in `tests/cases/tasks`.
