# A drain waited for a job whose result had no disk space

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `alate drain` failed with "job 1, which is running" until space was freed.
- **Cause:** `JobRun::hand_over_job` did nothing once the thunk had ended.
- **Fix:** It also hands over a repeatable job whose result waits for space. With two machines, the result
  [no longer waits for the learner](bug-full-learner-disk-truncates-job-log.md).
- **Cost:** The job runs again.
- **Tests:** `tests/cases/tasks/drain_restarts_job_without_result_space.py`, `drain_waits_for_result_without_disk_space.py`
