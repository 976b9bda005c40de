# A job waited for ever for a worker whose spawn was lost

- **Found by:** a model tester.
- **Symptom:** A short-lived process spawned it on a machine that had just crashed, and the job stayed `running`.
- **Cause:** Only a node that has a process reports it, and the loss mark belonged to a sender that had exited.
- **Fix:** The sending node checks its undelivered spawns of jobs every 250 ms, and reports the end of their epoch to the runner, which starts the stall check.
  The first version failed the case: a first spawn waits for its lease, and so raises in its parent and is never sent. Such a failure is reported too.
- **Test:** `job_hangs_after_loss_of_spawn_in_transit`
