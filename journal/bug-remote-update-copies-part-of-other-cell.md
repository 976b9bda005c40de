# A remote `box-update!` got a copy of an element that its caller had stored

- **Found by:** The developer of [a memory fix](bug-remote-update-retains-whole-source-content.md), as its cost.
- **Symptom:** A process read an element from one cell and stored it in another. An update of the second did not find it by `eq?`.
- **Cause:** Only the segments in replies were recorded as common to the caller and the cell.
- **Fix:** The segments in a store are recorded too.
- **Cost:** One record per stored segment.
- **Still open:** If another node stored the element, the caller cannot tell that the home has its segment. A reference to every segment
  is what the memory fix removed. No other approach was coded.
- **Test:** The case `remote_update_copies_part_of_other_cell`. `remote_update_copies_part_stored_by_other_node` is an expected failure.
