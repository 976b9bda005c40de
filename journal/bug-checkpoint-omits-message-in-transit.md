# A checkpoint omitted a message in transit

- **Found by:** a model tester.
- **Symptom:** After a drain, a job was `done` with a wrong result.
- **Cause:** Servers listed only live processes, and the sender had exited while its message waited for a transfer.
- **Fix:** An undelivered signal counts as activity. See [job-termination-detection.md](job-termination-detection.md).
- **Test:** `checkpoint_omits_message_in_transit`
