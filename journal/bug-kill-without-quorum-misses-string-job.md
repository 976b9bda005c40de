# Without a quorum, `alate kill --job=nightly` missed the job "nightly"

- **Found by:** a model tester.
- **Symptom:** The command printed "killed 0 processes".
- **Cause:** `resolve_job_name` kept the bare name if the catalog did not answer.
- **Fix:** It then selects the quoted name if only that one has a process on the reachable servers.
- **Cost:** Without a quorum, the job "nightly" is also selected if a job `nightly` exists only on unreachable servers.
- **Test:** `tests/cases/tasks/kill_without_quorum_misses_string_job.py`
