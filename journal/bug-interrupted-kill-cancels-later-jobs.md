# Ctrl-C of `alate kill --user` cancelled that user's new work for 30 s

- **Found by:** a model tester.
- **Symptom:** Maps raised "the task was killed", and new jobs ended as `cancelled`.
- **Cause:** Only the last round of the command, or a timer, removed its fence.
- **Fix:** A server also removes it at the issuer's exit, which `ClientTracker` reports.
- **Cost:** None. A server that cannot learn of the exit still waits for the timer.
- **Test:** `tests/cases/tasks/interrupted_kill_cancels_later_jobs.py`
