# A client's wake failed job-result

- **Found by:** an independent model tester.
- **Symptom:** A wait in `job-result` raised node-down if the client's network returned 8 s after it woke. So did `dataset-ref`
  and `datasets`.
- **Cause:** Queries of jobs and datasets failed at their own timeouts, and did not allow for the network of a client that has
  just woken.
- **Fix:** For 30 s after a wake, a client repeats such a query while it fails with node-down.
- **Cost:** In those 30 s, a real loss of the quorum or of the holders is reported late, also beyond the timeout of `job-result`.
- **Not fixed:** A new `call` raises node-down until the network has returned.
- **Later:** A change of a job, and a drop, start only once a server has answered since the wake. Repeating them was rejected, because the first
  attempt's outcome is unknown. The test is `client_wake_fails_job_submit`.
- **Tests:** `tests/cases/tasks/client_wake_fails_job_result.py`
