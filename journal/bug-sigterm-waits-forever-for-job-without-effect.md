# SIGTERM waited for ever for a job without an effect

- **Found by:** a model tester.
- **Symptom:** The last of three machines never exited.
- **Cause:** The job counted as unrepeatable from its request for the claim, which could not commit without a quorum.
- **Fix:** After SIGTERM, a claim is withdrawn if every transaction with it has failed as not applied.
- **Limits:** After a transaction with an unknown outcome, the node still waits for the quorum.
- **Test:** `sigterm_waits_forever_for_job_without_effect`
