# Without a quorum, `alate kill --job` cancelled another job

- **Found by:** a model tester.
- **Symptom:** `--job report` cancelled the job "report" while the server of the job `report` was down.
- **Cause:** `resolve_job_name` took the absence of a reachable process for the absence of the job.
- **Fix:** Without the catalog it keeps the bare name, and suggests the quoted one.
- **Cost:** Without a quorum, the quotes are required.
- **Test:** `tests/cases/tasks/kill_without_quorum_cancels_other_job.py`
