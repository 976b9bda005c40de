# Buffered output was discarded after a migration and a pause

- **Found by:** An independent model tester.
- **Symptom:** A process printed on two nodes while its client slept. The first node was paused when the client woke,
  and its lines never appeared.
- **Cause:** The second node stopped waiting for the first, and the console took every lower write number for a
  repetition.
- **Fix:** The console records the numbers that a writer has skipped, and accepts each of them once. The late lines
  appear out of order, because waiting for a node that may have crashed would block the writer for minutes.
- **Cost:** A console keeps its latest 65,536 to 131,072 gaps, at most 8 MB. A writer that alternates between stdout and
  stderr makes one per write.
- **Test:** `tests/cases/output/paused_source_drops_migrated_output.py`.
