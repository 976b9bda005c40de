# A job that `alate kill` stopped could end as `done`

- **Found by:** An independent model tester.
- **Symptom:** About one kill in four left the job `failed`, or `done` with the value of its error handler.
- **Cause:** The command killed the tasks first, and cancelled the jobs afterwards.
- **Fix:** It counts the processes, cancels the jobs, kills, and cancels any that were submitted meanwhile.
- **Cost:** One more round trip. Without a quorum, the kill begins up to 5 s later.
- **Failed attempts:** None.
- **Test:** `tests/cases/tasks/killed_job_ends_as_done.py`.
