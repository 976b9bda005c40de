# Equal objects that two tasks had captured became one object in a cell

- **Found by:** An independent model tester.
- **Symptom:** Two tasks each added their own zero vector to a shared list. After `thaw`, a write to one changed the
  other.
- **Cause:** A capture is named by its content, so equal ones are one segment. A cell [refers to that
  segment](bug-store-of-task-capture-loses-identity.md), as in 2491d04.
- **Fix:** The capture of a task has an identity if it has at most 4 KB.
- **Cost:** Each `async` transfers its small capture, also if it equals an earlier one.
- **Still open:** A captured structure of 2 KB or more that has not moved to a segment of its own, and the capture of a
  job, are still named by content. An identity would transfer such a structure once per `async`. Copying it at the store
  was tried, and caused the loss of identity above and [a transfer per store](bug-store-copies-task-capture.md).
  `equal_large_captures_are_aliased_in_cell` is an expected failure.
- **Test:** `tests/cases/cells/equal_captures_are_aliased_in_cell.scm`.
