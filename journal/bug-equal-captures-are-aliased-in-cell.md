# Equal objects that two tasks had captured became one object in a cell

- **Found by:** An independent model tester.
- **Symptom:** Two tasks each added their own zero vector to a shared list. After `thaw`, a write to one changed the
  other.
- **Cause:** A capture is named by its content, so equal ones are one segment. A cell [refers to that
  segment](bug-store-of-task-capture-loses-identity.md), as in 2491d04.
- **Fix:** A capture of at most 4 KB has an identity. The hash of a larger one, of each of its parts and of a large request of a remote
  `box-update!` covers the addresses of the originals and the epoch of their heap. The same holds for a job.
- **Cost:** Each `async` transfers its small capture. A structure that has not moved to a segment is transferred again after its promotion and
  after each major collection: 1,000 tasks that capture 56 KB sent 365 KB instead of 308 KB.
- **Failed attempt:** Copying at the store caused the loss of identity above and [a transfer per store](bug-store-copies-task-capture.md).
- **Test:** The cases `equal_captures_are_aliased_in_cell`, `equal_large_captures_are_aliased_in_cell`, `equal_captures_of_jobs_are_aliased` and
  `remote_updates_alias_equal_vectors`.
