# A remote `box-update!` gets a copy of an element of another cell

- **Found by:** The model developer of [a memory fix](bug-remote-update-retains-whole-source-content.md), as its cost.
- **Symptom:** A process reads an element from one cell, and it is stored in another. An update of the second does not find it by `eq?`.
- **Cause:** Only the segments in replies are recorded as common to the caller and the cell. A reference to every segment is what the memory fix removed.
- **Failed attempt (5be86c76):** The segments in a store were recorded too. That passed the case, though not if another node stored the element, but
  [an update then kept replaced contents alive](bug-remote-update-retains-replaced-stored-batch.md). It was undone.
- **Failed attempt:** The request also referred to each segment of at most 64 KB that had been in a reply for any cell. That passed the case with a store by another node, and
  `remote_update_retains_whole_source_content`, but only because of their sizes. With 1,200 rows and 1,000 updates in the latter, the home received 10 MB instead of
  under 2 MB, and its resident size was 85 to 90 MB. Asking the home which segments it has would add a round trip and a request kind, and was not coded.
- **Test:** `remote_update_copies_part_of_other_cell` is an expected failure.

What is open above has since been closed: see [identity](identity.md).
