# A drain waits for a job whose result has no disk space (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `alate drain` fails with "job 1, which is running" until space is freed.
- **Cause:** `JobRun::hand_over_job` does nothing once the thunk has ended.
- **Failed attempt:** It also handed over a repeatable job whose result waited for space. The cases passed. A model tester then showed that the rerun could fail for good,
  for lack of memory or of a dropped input, and that it duplicated the job's processes. It was undone.
  `drain_fails_job_whose_result_waits` and `drain_duplicates_processes_of_waiting_job` guard against these.
- **Tests:** The expected failures `drain_waits_for_result_without_disk_space` and `drain_restarts_job_without_result_space`.
