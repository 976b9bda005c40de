# Without a quorum, `alate kill --job=nightly` missed the job "nightly"

- **Found by:** a model tester.
- **Symptom:** The command printed "killed 0 processes".
- **Cause:** `resolve_job_name` kept the bare name if the catalog did not answer.
- **Fix:** The command suggests the quoted name. Only the catalog knows whether a job has the bare one.
- **Failed attempts:** Selecting the name that has a reachable process [cancelled another job](bug-kill-without-quorum-cancels-other-job.md).
- **Test:** `tests/cases/tasks/kill_without_quorum_misses_string_job.py`
