# A slow transfer restarted a resumed job

- **Found by:** a model tester.
- **Symptom:** It started from the beginning although no node had failed.
- **Cause:** A resumed run checked for stalls if the job had ever had a remote process, and the check did not see a held message.
- **Fix:** It checks only after a loss, and a held or unacknowledged signal counts as activity. See [job-termination-detection.md](job-termination-detection.md).
- **Test:** `transfer_restarts_resumed_job`
