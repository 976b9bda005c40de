# A drain broke the identity of the elements of a long shared list

- **Found by:** a model tester.
- **Symptom:** A daemon consed 100 orders onto its shared box and kept three. After a drain, `memq` found none of them.
- **Cause:** An encoding merges a chain of more than 32 cell segments into a new one. The process and the cell are encoded separately.
- **Fix:** A migration of a process or cell does not merge, as long as the node then has at most 32,768 blobs.
- **Cost:** Up to about 0.4 s more for a drain.
- **Open:** Above that limit, which about 16,000 such stores reach, the contents are still merged.
- **Failed attempts:** No limit. Identity was kept, but the drain of 300 daemons with 2,000 elements each took 17 to 26 s instead of
  0.3 to 5 s. A few times that would exceed the drain's timeout, also for daemons that never use `eq?`. A complete fix needs a transfer
  of many segments in one blob.
- **Tests:** `drain_breaks_identity_in_long_cell_list.py` and, as an expected failure, `drain_breaks_identity_above_blob_limit.py` in
  `tests/cases/migration`.
