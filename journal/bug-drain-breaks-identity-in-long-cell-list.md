# A drain broke the identity of the elements of a long shared list

- **Found by:** a model tester.
- **Symptom:** A daemon consed 100 orders onto its shared box and kept three. After a drain, `memq` found none of them.
- **Cause:** An encoding merges a chain of more than 32 cell segments into a new one. The process and the cell are encoded separately.
- **Fix:** Every encoding sends such a chain in bundles, in which each segment keeps its hash. Later bundles refer to earlier ones.
- **Cost:** Several hundred bytes per store at the home and at each reader, which also gets the unreachable parts of those stores.
  Remote updates of a small content that reuses a part of the previous one take 250 µs instead of 40 µs; those of a growing list take half as long.
- **Still open:** A chain of over 4,096 segments, 16,384 references or 8 MB is merged as before, and so is any once a node has about 30,000 segments in bundles.
- **Failed attempts:**
  - A migration that does not merge: the drain of 300 daemons with 2,000 elements each took 17 to 26 s instead of 0.3 to 5 s.
  - The same with a limit of 32,768 blobs per node (1101528d) [broke identity for remote reads](bug-unmerged-migration-breaks-identity.md).
  - Bundles with no limit per node: that drain took 29 s.
  - Bundles that repeat the whole chain: 5,000 remote updates of a list took 12 times as long.
  - No limit on size, and counts that grow with `--max-memory` to 16 times their values (5be86c76): lists of 30,000 stores kept their identity, but
    [readers and drained daemons ran out of memory](bug-larger-bundles-exceed-memory-of-receiver.md). It was undone.
- **Test:** The case `drain_breaks_identity_in_long_cell_list`, and `tests/scheme/cluster/cell_identity_test.scm`.
  `remote_reads_break_identity_in_very_long_list` is an expected failure.

What is open above has since been closed: see [identity](identity.md).
