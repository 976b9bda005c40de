# A remote `box-update!` did not find an element by `eq?`

- **Found by:** A model, as a lead that another confirmed.
- **Symptom:** Removing an element of an earlier `unbox` by `eq?` works on the box's node, and removes nothing from another. 0.2.0 does the same.
- **Cause:** A remote read refers to the home's segments, but the request of the update copied the element out of them.
- **Fix:** The request refers to every segment that has been in a reply to a proxy. The home finds its own by the hash.
- **Regression:** A part of another cell's content [brought all of its segment](bug-remote-update-retains-whole-source-content.md).
- **Still open:** A content that is [merged](bug-drain-breaks-identity-in-long-cell-list.md).
- **Test:** The case `remote_update_misses_element_by_identity`, and `tests/scheme/cluster/cell_identity_test.scm`.
