# Equal objects that two tasks had captured became one object in a cell

- **Found by:** An independent model tester.
- **Symptom:** Two tasks each added their own zero vector to a shared list. After `thaw`, a write to one changed the
  other.
- **Cause:** A capture is named by its content, so equal ones are one segment. A cell [refers to that
  segment](bug-store-of-task-capture-loses-identity.md), as in 2491d04.
- **Fix:** A capture of at most 4 KB has an identity. The hash of a larger one, of each of its parts and of a large request of a remote
  `box-update!` covers a hash of each original, which the collector preserves in a weak table. The same holds for a job.
- **Cost:** Each `async` transfers its small capture. A large one takes a table lookup per object.
- **Regression:** 3,000 processes that each captured 56 KB in a task sent 169 MB instead of 0.75 MB. The blob of a capture of 2 KB to 4 MB now has only
  its identity and the hash of a blob with the content, and they send 1.1 MB (`processes_resend_one_capture`). A capture that is used once takes
  one more copy on each node: a task with a new capture of 16 KB takes 380 µs instead of 220 µs.
- **Failed attempts:** Addresses alone change with every major collection, which tripled the traffic of a small heap.
  Copying at the store caused the loss of identity above and [a transfer per store](bug-store-copies-task-capture.md).
  Moving the capture of a local `spawn` into a segment avoided the transfer per process, but [merged the copies](bug-large-private-copies-are-aliased-in-cell.md) in a cell.
- **Test:** The cases `equal_captures_are_aliased_in_cell`, `equal_large_captures_are_aliased_in_cell`, `equal_captures_of_jobs_are_aliased` and
  `remote_updates_alias_equal_vectors`.
