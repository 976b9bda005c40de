# The large private copies of different processes become one object in a cell

- **Found by:** A model's review of [the identities of captures](bug-equal-captures-are-aliased-in-cell.md). 2491d04 has it too.
- **Symptom:** 20 processes each store their copy of a 200 KB vector through a task. The cell has 2 distinct vectors.
- **Cause:** The processes share one copy-on-write segment, and a capture refers to it without naming the process.
- **Fix:** A process that stores a receipt, or captures it together with a cell, uses a read-only copy with an identity of its own. The
  blob of that copy has only the identity and the hash of the original, so the content crosses once.
- **Cost:** One copy per such receipt on each node that uses it, within a limit per sending node.
- **Still open:** Identity is an address, so it needs a copy. Without a bound, 1,000 processes that capture 50 MB and a counter would need
  50 GB, against the promise of one copy per node. Receipts are still merged above 64 MB, beyond the limit, and if the task does not capture the cell.
  A task's capture has [lower limits](bug-progress-counter-copies-receipt-per-worker.md).
- **Later change:** The largest copy grew from 16 MB to 64 MB, and the limit from 64 MB to a part of the memory share. A process that stores each receipt of
  a 50 MB structure levels off at 230 to 420 MB per node over 2,000 sends, instead of 130 to 230 MB.
- **Failed attempts:**
  - No limit on the size of a copy, with a receiver that makes it in steps: the transfer hung, because only a blob with a body is resumed and awaited.
  - Copies of up to 256 MB, with 341 MB per node: 60 sends of that 50 MB structure took up to 1.6 GB and 40 times as long, against scenario S2.
- **Test:** The case `large_private_copies_are_aliased_in_cell`, and `tests/scheme/cluster/cell_identity_test.scm`.
  `huge_private_copies_are_aliased_in_cell` covers the later change, and `receipts_beyond_copy_limit_are_aliased_in_cell` is an expected failure.
