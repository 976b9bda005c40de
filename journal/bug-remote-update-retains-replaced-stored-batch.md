# A remote update with one row of a replaced batch kept the batch alive

- **Found by:** A model tester. It was a regression from 5be86c76.
- **Symptom:** Each step stored a local cell's content of 2.4 MB in a remote box, and an update replaced it with one of its rows. A client with 256 MB got a limit error.
- **Cause:** The segments in a store were recorded as common to the caller and the cell, so the update referred to the batch instead of copying the row.
- **Fix:** Only the segments in replies are recorded, as before.
- **Cost:** An update [gets a copy of an element that its caller has stored](bug-remote-update-copies-part-of-other-cell.md) again.
- **Test:** The case `remote_update_retains_replaced_stored_batch`.
