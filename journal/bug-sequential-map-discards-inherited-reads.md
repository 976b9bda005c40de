# A procedure that only might run in a task was wrapped

- **Found by:** A model tester. It was a regression of 8c0a2424, and was never released.
- **Symptom:** After `((if is-parallel? parallel-map map) ...)` selected `map`, the task's own stale store succeeded.
- **Cause:** `find_procedure_index` wrapped a `lambda` whose callee might start processes, or that followed such a built-in as an argument. In the same process, the wrapper replaced the inherited reads.
- **Fix:** Both arms of an `if` must start processes, and the rule for arguments is undone.
- **Cost:** `async-as-value` of `lost_update_through_untracked_paths` and `inline-if` of `lost_update_through_selected_map` are not checked.
- **Test:** `sequential_map_discards_inherited_reads`.
