# A large structure that pointed into a cell's content was copied at each send

- **Found by:** An independent model tester.
- **Symptom:** 12 receivers of a 40 MB structure took 540 MB.
- **Cause:** One pointer into a cell content or a capture prevented the move into a segment.
- **Fix:** A structure that points into a small one moves, and is sent with mutable copies of those objects, as for
  literals.
- **Cost:** One more copy on the sender's node.
- **Limits:** A pointer into a dataset, or into a content of 32 KB or more, still prevents the move.
- **Test:** `tests/cases/values/large_value_with_box_copied_per_send.scm`.
