# Cancelling a very large map stalled its node

- **Found by:** a model developer, from a limit that the documentation listed.
- **Symptom:** After Ctrl-C or `job-cancel!` of a map with 300,000 sleeping tasks on one node, another client's call took 5 s.
  After a task's error it took under 0.2 s, because the caller cancels in steps.
- **Cause:** A fence kills every task at once, and each exit posts callbacks to the event loop. Workers posted them faster than the holder
  of the node's lock ran them, and one hold runs all that are posted, so each hold was longer than the last.
- **Fix:** A worker that sees over 4,096 posted callbacks waits for the lock. The call takes under 0.4 s.
- **Cost:** That worker runs no process meanwhile.
- **Test:** `tests/cases/tasks/interrupted_map_stalls_node.py`
- **A killed or cut-off client:** The end of its epoch cancelled all of its attempts in one hold, for 0.5 to 1.6 s. The executor now takes 1,024 per step while
  the caller is unreachable, and the longest call takes 20 to 60 ms. The answer to a resumption assumes that those attempts are gone, so the caller's first packet
  completes the rest at once, and an attempt that still waits sends no claim. `tests/cases/tasks/map_of_killed_client_stalls_node.py` shows it.
- **Limit:** A caller that returns within those steps, or that ends the epoch itself, still causes one long hold.
