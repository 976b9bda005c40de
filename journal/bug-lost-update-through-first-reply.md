# A reply omitted a read from before the cell's first send

- **Found by:** An independent model tester.
- **Symptom:** A server replied with a box and its content, and the caller's store overwrote a later update with no
  error.
- **Cause:** A reply carried only the reads in the log, and such a read is recorded only in the cell.
- **Fix:** If the process has shared cells since its previous reply, the reply also carries those reads of the cells
  that it reaches.
- **Cost:** One traversal of such a reply. The read counts even if it preceded an earlier reply, because its time is
  unknown.
- **Test:** The case `lost_update_through_first_reply` in `tests/cases`.
