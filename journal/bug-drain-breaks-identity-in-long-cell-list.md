# A drain broke the identity of the elements of a long shared list

- **Found by:** a model tester.
- **Symptom:** A daemon consed 100 orders onto its shared box and kept three. After a drain, `memq` found none of them.
- **Cause:** An encoding merges a chain of more than 32 cell segments into a new one. The process and the cell are encoded separately.
- **Fix:** Every encoding sends such a chain in bundles, in which each segment keeps its hash. Later bundles refer to earlier ones.
- **Cost:** Several hundred bytes per store at the home and at each reader, which also gets the unreachable parts of those stores.
  Remote updates of a small content that reuses a part of the previous one take 250 µs instead of 40 µs; those of a growing list take half as long.
- **Later change:** The limits were 4,096 segments, 16,384 references and 8 MB per chain, and 32,768 segments per node. The one on size is
  removed, and the others grow with `--max-memory`, to 16 times those values at 2 GB. The first read of 20,000 stores takes 0.26 s instead of 0.02 s
  and 24 MB more at the home; each later store and read takes 1.4 ms instead of 12 ms. The drain of 300 daemons with 2,000 elements each takes
  3.6 s instead of 0.85 s, and 127 of them keep their identities instead of 7.
- **Still open:** A chain beyond the limits is merged. A bundle costs about 13 µs and 1.2 KB per store, so without a limit the first read of a million
  stores would take over 10 s and a gigabyte on each side.
- **Failed attempts:**
  - A migration that does not merge: the drain of 300 daemons with 2,000 elements each took 17 to 26 s instead of 0.3 to 5 s.
  - The same with a limit of 32,768 blobs per node (1101528d) [broke identity for remote reads](bug-unmerged-migration-breaks-identity.md).
  - Bundles with no limit per node: that drain took 29 s.
  - Bundles that repeat the whole chain: 5,000 remote updates of a list took 12 times as long.
- **Test:** The case `drain_breaks_identity_in_long_cell_list`, and `tests/scheme/cluster/cell_identity_test.scm`.
  `remote_reads_break_identity_in_very_long_list` covers the later change, and `remote_reads_break_identity_beyond_bundle_limit` is an expected failure.
