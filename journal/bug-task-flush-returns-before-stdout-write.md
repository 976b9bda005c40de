# Task flush returns before stdout write

- **Found by:** an independent model tester.
- **Symptom:** `flush-output-port` in a task returned while the client still queued the text, so SIGTERM lost it.
- **Cause:** A flush of a remote console did nothing, although stdout had become queued.
- **Fix:** The flush goes to the home, after any backlog of the process, and the home answers once the queued text is written. An
  unreachable home still does not raise.
- **Cost:** A flush of a remote stdout or stderr takes a round trip.
- **Tests:** tests/cases/output/task_flush_returns_before_stdout_write.py
