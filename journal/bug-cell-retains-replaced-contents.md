# A cell kept replaced contents alive

- **Found by:** An independent model tester.
- **Symptom:** A box with a growing list and a replaced vector of 800 KB exceeded the memory share.
- **Cause:** Each store made one segment, which is freed only as a whole. The next content pointed to a pair in it.
- **Fix:** If a content is large, or points to a large segment, the small structures near its root get a segment of
  their own.
- **Cost:** Such a store copies its content once more. Storing a list of 100,000 lists took 2.6 times as long.
- **Limits:** A reused part still keeps its content alive if the part exceeds 4 KB or has a procedure, is not among the 64 objects nearest
  to the root, or if the store copies over 64 MB. Copying the reused part at each store was rejected: a growing list
  would be quadratic, and its elements would lose their identity.
  [A later fix](bug-replaced-parts-break-identity-in-remote-reads.md) splits off a part of any size that extends an earlier content;
  its case is `cell_retains_contents_with_large_reused_part`.
- **Test:** `tests/cases/cells/cell_retains_replaced_contents.py`, and `cell_retains_replaced_messages.py`.
