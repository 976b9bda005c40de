# A hung log write stopped a node

- **Found by:** An independent model tester.
- **Symptom:** The node answered nothing, but was reported as down only after 35 s.
- **Cause:** A record was written by the thread that held the node's lock.
- **Fix:** Records go to the output thread. A writer waits up to 50 ms, so that a line normally precedes a crash, and
  not at all while an earlier line is overdue.
- **Cost:** Lines beyond 4 MiB are dropped with a count while the log is blocked.
- **Test:** `tests/cases/output/hung_log_write_stops_node.py`.
