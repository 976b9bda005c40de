# A migration to the client repeated a line of output

- **Found by:** An independent model tester.
- **Symptom:** A printing process that migrated to the home of its console printed its current line twice.
- **Cause:** A remote console write starts again after a migration and relies on its number, but a write at the home had
  none.
- **Fix:** A process that has ever sent a console write numbers its writes at the home too. There it first waits for the
  output that a former node still buffers, which keeps the order.
- **Cost:** Such a process takes the node's lock once per write.
- **Test:** `migration_to_client_repeats_output.py` and `migration_to_client_reorders_output.py` in
  `tests/cases/output/`.
