# A resumed job took its own worker for an outside process

- **Found by:** a model tester.
- **Symptom:** A job without effects was `failed` for good after the crash of a worker's machine.
- **Cause:** The checkpoint lacked the pids of its remote processes, so a `call` claimed an effect.
- **Fix:** The checkpoint lists them, at 16 bytes each. See [job-termination-detection.md](job-termination-detection.md).
- **Test:** `resumed_job_counts_own_worker_as_outside`
