# A process's own write made a task's read look stale

- **Found by:** An independent model tester.
- **Symptom:** A task read a cell, and its parent wrote the cell, awaited the task and wrote again. The second write
  raised.
- **Cause:** A plain write returned no version, so the log could not order it against the task's read.
- **Fix:** Every operation on a shared cell returns the version, so each own write shows whether another process wrote
  before it.
- **Cost:** One pair per operation, in the reply and in the heap.
- **Test:** The case `own_write_causes_false_conflict` in `tests/cases`.
