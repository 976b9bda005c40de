# The large private copies of different processes become one object in a cell

- **Found by:** A review of [the identities of captures](bug-equal-captures-are-aliased-in-cell.md). 2491d04 has it too.
- **Symptom:** 20 processes each store their copy of a 200 KB vector through a task. The cell has 2 distinct vectors.
- **Cause:** The processes share one copy-on-write segment, and a capture refers to it without naming the process.
- **Fix:** None. A blob's hash is both its content and its identity, so an identity per process would transfer and store the
  structure once per process, against the promise of one copy per node.
- **Test:** The case `large_private_copies_are_aliased_in_cell` is an expected failure.
