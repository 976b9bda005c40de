# `define` missed a cell's content after a large send

- **Found by:** A model tester.
- **Symptom:** A list in a shared cell kept an old definition, with no warning.
- **Cause:** An environment loses its list of bindings in a copy-on-write segment, so the first send of the cell did not record it.
- **Fix:** That send first restores the lists.
- **Cost:** One search of a binding's dependents per such environment, as before.
- **Tests:** The case `redefinition_misses_content_after_large_send`.
