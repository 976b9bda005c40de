# A daemon's write to a task's file was not flushed

- **Found by:** a model tester.
- **Symptom:** The file was empty after `await`.
- **Cause:** The fix in `bug-write-to-daemon-file-is-not-flushed.md` selected ports by their writer instead of their opener.
- **Fix:** Either one selects a port.
- **Cost:** None.
- **Test:** `tests/cases/output/daemon_write_to_task_file_is_not_flushed.py`
