# A drain permuted the variables of a reloaded library

- **Found by:** An independent model tester.
- **Symptom:** After a daemon had reloaded an edited library and moved, `(list bid ask)` was `(201 200)`.
- **Cause:** A replay finds a library's bindings by the order in which the linker first names them. The original compilation first linked the existing closures again, and the replay had none.
- **Fix:** The linker allocates those indexes in the order of the new forms, before anything else.
- **Cost:** One more pass over the forms of a compilation.
- **Failed attempts:** None.
- **Test:** `tests/cases/migration/library_reload_then_drain_swaps_variables.py`.
