# The large private copies of different processes become one object in a cell

- **Found by:** A model's review of [the identities of captures](bug-equal-captures-are-aliased-in-cell.md). 2491d04 has it too.
- **Symptom:** 20 processes each store their copy of a 200 KB vector through a task. The cell has 2 distinct vectors.
- **Cause:** The processes share one copy-on-write segment, and a capture refers to it without naming the process.
- **Fix:** A process that stores a receipt, or captures it together with a cell, uses a read-only copy with an identity of its own. The
  blob of that copy has only the identity and the hash of the original, so the content crosses once.
- **Cost:** One copy per such receipt on each node that uses it, at most 64 MB per sending node.
- **Still open:** Identity is an address, so it needs a copy. Without a bound, 1,000 processes that capture 50 MB and a counter would need
  50 GB, against the promise of one copy per node. Receipts are still merged above 16 MB, beyond the 64 MB, and if the task does not capture the cell.
  A task's capture has [lower limits](bug-progress-counter-copies-receipt-per-worker.md).
- **Test:** The case `large_private_copies_are_aliased_in_cell`, and `tests/scheme/cluster/cell_identity_test.scm`.
  `huge_private_copies_are_aliased_in_cell` is an expected failure.
