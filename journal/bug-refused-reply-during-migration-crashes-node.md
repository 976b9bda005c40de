# A refused reply crashed a migrating caller's node

- **Found by:** An independent model tester.
- **Symptom:** A reply that exceeded the caller's memory share arrived during a migration, and the node aborted.
- **Cause:** The snapshot unpacked the answer into the heap, which throws for a refused value, in an action without a
  handler.
- **Fix:** The answer and the exit reason travel as separate payloads, and a refusal travels as a marker. The caller
  raises the limit error at its destination.
- **Cost:** None.
- **Test:** `tests/cases/migration/refused_reply_during_migration_crashes_node.py`.
