# Paused caller blocks replying daemon

- **Found by:** an independent model tester.
- **Symptom:** A daemon that replied to a suspended client with 500 calls answered nobody else for 3.5 s.
- **Cause:** Since [the fix for unbounded replies](bug-replies-exceed-max-memory.md), a `reply` waited as soon as its channel held
  1 MiB.
- **Fix:** It waits only if, in addition, all channels of the node together hold an eighth of `--max-memory`.
- **Cost:** Replies can take that much memory. Beyond it, a suspended caller still stalls the daemon until the failure timeout.
- **Tests:** `tests/cases/messages/paused_caller_blocks_replying_daemon.py`
