# Down messages kill other users daemon

- **Found by:** an independent model tester.
- **Symptom:** A daemon exited with `memory-limit` when 5,000 processes that it monitored failed with reasons of 56 KB.
- **Cause:** Exit reasons were charged to the watcher, and their senders cannot be slowed or stopped.
- **Fix:** Once the mailbox holds a quarter of a share that is 80% used, a reason of over 1 KB becomes `memory-limit`, as it would if the
  process had sent that value to a full mailbox.
- **Cost:** Those reasons are lost. Each `down` and `exit` message still arrives.
- **Tests:** tests/cases/messages/down_messages_kill_other_users_daemon.py
