# A checkpoint omitted a worker on a paused server

- **Found by:** a model tester.
- **Symptom:** After a drain, a job failed, hung, or lacked output.
- **Cause:** Only reachable servers were asked.
- **Fix:** A silent participant is an obstacle. See [job-termination-detection.md](job-termination-detection.md).
- **Test:** `checkpoint_omits_worker_on_paused_server`
