# A write to a daemon's file was not flushed

- **Found by:** an independent model tester.
- **Symptom:** A task wrote to a port that a daemon on its node had opened, and the file was empty after `await`.
- **Cause:** A process flushed the ports that its client had opened, not those that it had written to.
- **Fix:** A port records whose writes it buffers, and flushes when another client or user writes.
- **Cost:** One system call when the writer changes.
- **Tests:** `tests/cases/output/write_to_daemon_file_is_not_flushed.py`
