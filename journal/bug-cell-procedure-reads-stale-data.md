# A procedure in a shared variable read stale top-level data

- **Found by:** An independent model tester.
- **Symptom:** The owner's write to a vector succeeded, but the procedure in the variable, which reads it, kept the old
  element.
- **Cause:** Sharing a cell copied the data that its content reached through environments, and left the owner's original
  writable.
- **Fix:** The owner's references to that data are redirected to the read-only copy, like those to the rest of the
  content, so the write raises.
- **Cost:** A program that wrote to such data after sharing the cell now gets a read-only error.
- **Test:** `tests/cases/values/cell_procedure_reads_stale_data.scm`.
