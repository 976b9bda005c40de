# Each `define` searched the heap after a top-level update

- **Found by:** A model tester of [an earlier fix](bug-lost-update-after-redefinition-of-operand.md), which caused it.
- **Symptom:** With 3 million rows, each definition of a procedure took 1.5 s, once a finished top-level update had called it.
- **Cause:** The recorded decision of that form differed from the present one. The form has no closure, so it was not compiled again, and the record never changed.
- **Fix:** The search updates the record of a form without closures.
- **Cost:** A definition that changes the decision still searches the heap.
- **Test:** `define_scans_heap_after_top_level_update`.
