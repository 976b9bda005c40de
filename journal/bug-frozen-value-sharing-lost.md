# A frozen key was missing from the frozen table that it was sent with

- **Found by:** An independent model tester.
- **Symptom:** `hash-table-ref` failed if an equal key had been frozen and sent before.
- **Cause:** See bug-replaced-promise-in-cell.md. The key's hash resolved to the oldest equal segment, and the table
  pointed to the newest.
- **Fix:** The hash of a frozen value, a cell content or a moved large value covers a unique id of its segment, which
  forwarding keeps.
- **Test:** `tests/cases/values/frozen_value_sharing_lost.scm`.
