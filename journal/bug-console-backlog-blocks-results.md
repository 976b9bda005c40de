# A console backlog never emptied

- **Found by:** An independent model tester.
- **Symptom:** After a client had slept, no task result arrived while other processes kept printing.
- **Cause:** Writers did not wait while a backlog existed, it was replayed one write per round trip, and results waited
  for an empty backlog.
- **Fix:** It is replayed in batches, writers wait once the client is reachable, and a result waits only for what was
  queued before it.
- **Cost:** None.
- **Test:** `tests/cases/output/console_backlog_blocks_results.py`.
