# A remote box-update! dropped mutations of captured data

- **Found by:** An independent model tester.
- **Symptom:** 1,000 updates that drew from the caller's generator all drew the same number.
- **Cause:** The home ran a mutable copy of the procedure.
- **Fix:** The copy is read-only, as for a task, so a mutation raises.
- **Cost:** A procedure that used captured data as scratch space must `thaw` it.
- **Test:** The case `remote_box_update_drops_mutation` in `tests/cases`.
