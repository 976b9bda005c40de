# File write unflushed before remote work

- **Found by:** an independent model tester.
- **Symptom:** Another node read an empty file after a write through a proxy, before `job-submit`, or before `migrate!`.
- **Cause:** Only messages, spawns and tasks flushed the recent writes of their node. A write through a proxy stayed in the buffer
  at the port's home, which sent none of these.
- **Fix:** The home flushes before it answers a write. A node also flushes before any request that a process waits for, a
  snapshot, a write to a shared cell, and the report of an exit.
- **Cost:** One system call per remote write, and per such operation that follows a write.
- **Tests:** `tests/cases/output/file_write_unflushed_before_remote_work.py`
