# A hung file blocked unrelated tasks

- **Found by:** an independent model tester.
- **Symptom:** While one write to a file hung, every task and remote send of its client on that node hung too. With two such
  clients, so did other users' tasks. No other file was flushed in the background.
- **Cause:** Before it contacted another node, each process locked and flushed every recently written port of its client. There
  was one flush thread.
- **Fix:** A process flushes only the files that it has opened. For the other files of its client it waits for a flush thread,
  until the write is 1 s old. Another thread takes over 20 ms after a flush has stalled.
- **Cost:** On a file system that takes over 1 s for a write, only the process that opened the file, and remote writers, wait for
  it before they contact another node. Other processes pay a thread switch instead of a system call.
- **Failed attempt:** The first version kept an iterator into the multiset of ports being flushed, whose element another thread could
  erase. `file_write_unflushed_before_remote_work` then crashed in 85 of 400 runs.
- **Tests:** `tests/cases/output/hung_file_blocks_unrelated_tasks.py`,
  `tests/cases/output/hung_file_stops_node_for_other_users.py`
