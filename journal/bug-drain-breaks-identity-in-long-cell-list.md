# A drain broke the identity of the elements of a long shared list

- **Found by:** a model tester.
- **Symptom:** A daemon consed 100 orders onto its shared box and kept three. After a drain, `memq` found none of them.
- **Cause:** An encoding merges a chain of more than 32 cell segments into a new one. The process and the cell are encoded separately.
- **Fix:** None. It needs a transfer of many segments in one blob that preserves the identity of each.
- **Failed attempts:** A migration of a process or cell that does not merge.
  - With no limit, the drain of 300 daemons with 2,000 elements each took 17 to 26 s instead of 0.3 to 5 s.
  - With a limit of 32,768 blobs per node (1101528d), it [broke identity for remote reads](bug-unmerged-migration-breaks-identity.md), and was reverted.
- **Test:** `tests/cases/migration/drain_breaks_identity_in_long_cell_list.py` is an expected failure.
