# A migration erased buffered console output

- **Found by:** An independent model tester.
- **Symptom:** A process printed while its client slept, migrated and printed again. Most earlier lines never appeared.
- **Cause:** The new node's write arrived first, and the port ignored the lower numbers.
- **Fix:** See [the drain](bug-drain-discards-output-of-sleeping-client.md): the new node waits for the old one's
  backlog.
- **Cost:** None.
- **Test:** `tests/cases/output/migration_drops_buffered_output.py`.
