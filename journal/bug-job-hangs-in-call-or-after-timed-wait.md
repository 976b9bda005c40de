# A stalled job was not restarted if it was in a call, or had used a timeout

- **Found by:** a model tester.
- **Symptom:** After the loss of a worker, a job stayed `running` if one of its processes waited in a `call` to another, or had completed a wait with a long timeout.
- **Cause:** The stall check counted every call as activity, and so every armed timer, although a timer stays armed after its wait has ended.
- **Fix:** A process records whether its current suspension has a deadline. A call without a timeout is idle if its target is an idle process of the job.
- **Cost:** One flag is written per activation. Not measured.
- **Tests:** `job_hangs_after_completed_timed_wait` and `job_hangs_in_call_to_own_process`. `job_restarts_only_when_stalled` has four more jobs that must run once.
