# A first definition made a shared cell unreadable

- **Found by:** A model tester of [an earlier fix](bug-redefinition-misses-shared-cell.md), which caused it.
- **Symptom:** A program that defined each name once failed with "keeps the previous definition".
- **Cause:** A procedure in the cell mentioned a name that was defined after the first send, which counted as a redefinition.
- **Fix:** A variable that was unbound when the procedure was stored is ignored. Using it there raises, as in 0.2.0.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/values/first_definition_blocks_shared_cell.py`.
