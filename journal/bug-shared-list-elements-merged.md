# Equal elements of a shared list became one object

- **Found by:** An independent model tester.
- **Symptom:** After a remote read and `thaw`, a write to one of three vectors changed all three.
- **Cause:** See bug-replaced-promise-in-cell.md. The reader kept equal segments distinct only within one blob.
- **Fix:** The hash of a frozen value, a cell content or a moved large value covers a unique id of its segment, which
  forwarding keeps.
- **Test:** `tests/cases/values/shared_list_elements_merged.scm`.
