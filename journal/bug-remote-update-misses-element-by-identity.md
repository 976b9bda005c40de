# A remote `box-update!` does not find an element by `eq?` (open)

- **Found by:** A model, as a lead that another confirmed.
- **Symptom:** Removing an element of an earlier `unbox` by `eq?` works on the box's node, and removes nothing from another. 0.2.0 does the same.
- **Cause:** A remote read returns a copy of the content, and the procedure takes a copy of that element to the home.
- **Not attempted:** Sending a part of a content that was read as a reference to the original. The home would have to keep the original for every reader.
- **Test:** The expected failure `remote_update_misses_element_by_identity`.
