# Receipt copies exceeded the share of a smaller server

- **Found by:** A model tester. It was a regression from 83103e0b.
- **Symptom:** 40 processes of a client with 8 GB read one vector of 10 MB in tasks that also stored an integer. A server with 512 MB grew
  to 286 MB instead of 25 MB, and the tasks raised a limit error.
  Stores of the receipts of 12 MB took 1.5 GB at the cell's home instead of 250 MB, and an `async` that captured a large frozen value with a procedure took 130 times as long.
- **Cause:** The limit on distinct copies followed the sender's share, but each receiver makes the same copies. The search for stores in a task's code
  traversed each captured segment with a closure.
- **Fix:** That commit is undone.
- **Cost:** Three bugs are open again: receipts of [over 16 MB](bug-large-private-copies-are-aliased-in-cell.md), those that
  [tasks store](bug-tasks-alias-large-receipts-in-cell.md), and those [stored across a migration](bug-dead-receipt-copies-break-identity-after-migration.md).
- **Tests:** The cases `receipt_copies_exceed_share_of_smaller_server`, `stored_receipts_inflate_home_memory` and `async_traverses_frozen_table_with_procedure`.
