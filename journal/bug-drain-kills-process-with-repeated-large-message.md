# A snapshot copied each waiting message

- **Found by:** An independent model tester.
- **Symptom:** A mailbox of 100 messages that shared one 4 MB vector took 400 MB in a drain, and the process exited with
  `memory-limit`.
- **Cause:** The snapshot unpacked the mailbox into the process's heap, where each receipt needs its own instance of the
  segment. The destination then killed an arrival that did not fit.
- **Fix:** Each message is encoded separately, against one table of dependencies, and the process stays unchanged. The
  destination decides at the vote, and no longer kills an arrival.
- **Cost:** The destination decodes waiting messages that have dependencies under the node lock.
- **Test:** `tests/cases/migration/drain_kills_process_with_repeated_large_message.py`.
