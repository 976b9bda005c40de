# Each hit of `memoize` hashes a large argument that points into a dataset

- **Found by:** An independent model tester.
- **Symptom:** A hit took 4 ms for a table of 50,000 rows that was filtered from a dataset.
- **Cause:** A hit must detect a modification of the argument. That takes constant time only in a copy-on-write segment,
  and a structure that points into a dataset or a capture cannot move into one, because a receiver must get mutable
  copies of those parts.
- **Fix:** Open. Omitting the check returns [stale results](bug-memoize-stale-after-argument-mutation.md). `freeze` or
  `thaw` of the argument avoids the cost.
- **Rejected design:** Moving it anyway. A spawned process would then lose the identity of the dataset's rows, unless
  the send undid the move, after which `memoize` would [repeat the call](bug-memoize-repeats-call-after-cell-is-shared.md).
- **Cost:** None.
- **Test:** `tests/cases/language/memoize_hit_copies_rows_of_dataset.py`, an expected failure.
