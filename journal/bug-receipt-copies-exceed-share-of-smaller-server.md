# Receipt copies exceeded the share of a smaller server

- **Found by:** A model tester. It was a regression from 83103e0b.
- **Symptom:** 40 processes of a client with 8 GB read one vector of 10 MB in tasks that also stored an integer. A server with 512 MB grew
  to 286 MB instead of 25 MB, and the tasks raised a limit error.
- **Cause:** The limit on distinct copies followed the sender's share, but each receiver makes the same copies.
- **Fix:** That commit is undone.
- **Cost:** Three bugs are open again: receipts of [over 16 MB](bug-large-private-copies-are-aliased-in-cell.md), those that
  [tasks store](bug-tasks-alias-large-receipts-in-cell.md), and those [stored across a migration](bug-dead-receipt-copies-break-identity-after-migration.md).
- **Test:** The case `receipt_copies_exceed_share_of_smaller_server`.
