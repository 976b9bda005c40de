# A checkpoint omitted a worker whose spawn was in transit

- **Found by:** a model tester.
- **Symptom:** After a drain, a job failed with "the process has exited".
- **Cause:** The request for its processes overtook the spawn, which waited for its segment.
- **Fix:** An undelivered spawn counts as activity. See [job-termination-detection.md](job-termination-detection.md).
- **Test:** `checkpoint_omits_worker_in_transit`
