# A job waited for ever for a result that was lost in transit

- **Found by:** a model tester.
- **Symptom:** It stayed `running` after the crash of a worker's machine.
- **Cause:** The node had reported the job as absent at the worker's exit, so its failure started no stall check.
- **Fix:** A job is present on a node until its signals are delivered. See [job-termination-detection.md](job-termination-detection.md).
- **Test:** `job_hangs_after_loss_of_result_in_transit`
