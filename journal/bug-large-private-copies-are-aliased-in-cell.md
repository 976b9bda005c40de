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
- **Failed attempts:**
  - No limit on the size of a copy, with a receiver that makes it in steps: the transfer hung, because only a blob with a body is resumed and awaited.
  - Copies of up to 256 MB, with 341 MB per node: 60 sends of a 50 MB structure took up to 1.6 GB and 40 times as long, against scenario S2.
  - Copies of up to 64 MB, with a total that grows with the sender's share (83103e0b): [a smaller server ran out of memory](bug-receipt-copies-exceed-share-of-smaller-server.md).
- **Test:** The case `large_private_copies_are_aliased_in_cell`, and `tests/scheme/cluster/cell_identity_test.scm`.
  `huge_private_copies_are_aliased_in_cell` is an expected failure.

What is open above has since been closed: see [identity](identity.md).
