# A remote `box-update!` got a copy of an element that its caller had stored

- **Found by:** The developer of [a memory fix](bug-remote-update-retains-whole-source-content.md), as its cost.
- **Symptom:** A process read an element from one cell and stored it in another. An update of the second did not find it by `eq?`.
- **Cause:** Only the segments in replies were recorded as common to the caller and the cell.
- **Fix:** The segments in a store are recorded too.
- **Cost:** One record per stored segment.
- **Still open:** If another node stored the element, the caller cannot tell that the home has its segment. A reference to every segment
  is what the memory fix removed.
- **Failed attempt:** The request also referred to each segment of at most 64 KB that had been in a reply for any cell. That passed the case and
  `remote_update_retains_whole_source_content`, but only because of their sizes. With 1,200 rows and 1,000 updates in the latter, the home received 10 MB instead of
  under 2 MB, and its resident size was 85 to 90 MB. Asking the home which segments it has would add a round trip and a request kind, and was not coded.
- **Test:** The case `remote_update_copies_part_of_other_cell`. `remote_update_copies_part_stored_by_other_node` is an expected failure.
