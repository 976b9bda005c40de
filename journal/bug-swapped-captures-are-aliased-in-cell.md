# Two equal objects became one in a cell after they were swapped in a capture

- **Found by:** A review of [the identities of captures](bug-equal-captures-are-aliased-in-cell.md).
- **Symptom:** A task stored the first of two equal buffers, the caller swapped them, and a second task stored the other. They were `eq?`.
- **Cause:** The identity of a capture was the sum of the hashes of its objects, which ignores their order.
- **Fix:** It also covers the position of each object.
- **Cost:** A capture with reordered equal objects is transferred again.
- **Test:** The case `swapped_captures_are_aliased_in_cell`.
