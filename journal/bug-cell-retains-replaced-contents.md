# A cell keeps replaced contents alive

- **Found by:** An independent model tester.
- **Symptom:** A box with a growing list and a replaced vector of 800 KB exceeded the memory share.
- **Cause:** Each store makes one segment, which is freed only as a whole. The next content points to a pair in it.
- **Fix:** Open, with an expected failure. Copying the surviving part at each store, as for a task's capture, would make
  a growing list quadratic and change the identity of its elements, so it was not built. Keeping the list and the vector
  in two boxes avoids it.
- **Cost:** None.
- **Test:** `tests/cases/cells/cell_retains_replaced_contents.py`.
