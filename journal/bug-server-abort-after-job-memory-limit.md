# A node aborted after a job had exceeded its memory share

- **Found by:** an independent model tester.
- **Symptom:** a later `async` of another user, refused on that node for memory, aborted its caller with a `DecodeError`.
- **Cause:** the node cached the encoded limit error of the last task that had exited that way. That of a job has no read trailer, and that
  of a task has another user's reads.
- **Fix:** each refused attempt encodes its own error.
- **Cost:** None.
- **Test:** `tests/cases/tasks/server_abort_after_job_memory_limit.py`.
