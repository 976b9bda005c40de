# `memoize` ignored a store to a box in its arguments

- **Found by:** A model tester. Release 0.3.0 has it too.
- **Symptom:** After `set-box!` on an argument, a call returned the old result. Inside `gradient` that gave the derivative 0.
- **Cause:** A fingerprint counts a cell by identity, because it must not change when the cell is shared or its process migrates.
- **Options:** Hashing a cell's content inside the fingerprint works only for unshared cells: reading a shared one may wait, and a built-in restarts after each wait.
  Comparing versions misses a modification inside an unshared box's content. Never caching such calls would repeat calls with unmodified arguments.
- **Fix:** A miss lists the cells that the arguments reach, reads them in Scheme, and keeps their contents with a fingerprint, level by level. A hit reads the same cells, and checks their contents
  as it checks the arguments. Captured local variables are cells too. Top-level variables are not followed, as for the memoized procedure itself. A differentiated content now raises.
- **Cost:** A hit reads each such cell. Arguments without cells are not searched, as their fingerprint shows that they have none. A segment keeps the result of a search,
  or else each miss with a captured book would traverse the book whenever the task also captures a setting.
- **Test:** `tests/scheme/cluster/memoized_arguments_test.scm`, with local and remote cells, and `tests/cases/language/memoize_ignores_store_to_box_argument.scm`.
