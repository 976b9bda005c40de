# A remote `box-update!` transferred all of another cell's content

- **Found by:** A model tester.
- **Symptom:** 60 updates that each stored a row of 32 bytes transferred and retained 60 MB.
- **Cause:** After [an identity fix](bug-remote-update-misses-element-by-identity.md), the request referred to every segment that had been in a reply for any cell.
- **Fix:** Replies are recorded per cell. The request refers to the segments of the updated cell, to self-contained ones of at most 1 KB, and to those
  that over 16 cells share. For a cell that has moved, it also refers to those of collected cells, which may have been its successors.
- **Cost:** Any other part that was read only from another cell is copied, as in 0.2.0, so the update does not find it by `eq?`.
- **Test:** The case `remote_update_retains_whole_source_content`. `remote_update_copies_part_of_other_cell` shows the cost and is an expected failure.
