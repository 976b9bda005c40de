# A job's log port raised after its drained node had stopped

- **Found by:** A model tester of [the fix that lets a drain ignore such ports](bug-drain-waits-for-log-of-ended-job.md).
- **Symptom:** `output-port-open?` and `close-port` raised node-down in a process that an ended job had left behind.
- **Cause:** Both asked the port's home, although a console is always open and ignores a close.
- **Fix:** They no longer ask.
- **Cost:** None.
- **Test:** `tests/cases/migration/drained_job_log_raises_after_stop.py`
