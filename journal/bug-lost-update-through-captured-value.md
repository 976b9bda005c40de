# An update was lost if a task captured the value that was read

- **Found by:** An independent model tester.
- **Symptom:** After `(define old (unbox total))`, a task stored `(+ old 1)` over a concurrent update with no error.
- **Cause:** The storing process had made no read, and a procedure carried none.
- **Fix:** The analysis of messages also covers the procedure of `spawn`, `async` and the maps, and follows top-level
  definitions. If there are reads, the procedure is wrapped so that the child inherits them as last reads. They are not
  passed on to its children or its result.
- **Cost:** Tasks that each store a computed value in a cell now conflict with each other, if they capture a value that
  was read from that cell. A send that names an unshared cell which has been read traverses its value twice.
- **Rejected:** Inheriting every read of the parent makes blind stores raise after the parent has displayed the cell. A
  parameter binding in place of the wrapper reaches all descendants, so the handlers of a long-lived server would raise
  for ever. A value that passes through an assignment or another message is still not followed: that needs
  a mark on each value, numbers included. The storing process has then made no read, so the store is a documented plain
  write.
- **Test:** The case `lost_update_through_captured_value`, and `tests/scheme/cluster/captured_reads_test.scm`.
