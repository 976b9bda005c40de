# Redefining an alias of `parallel-map` as `map` lost an update

- **Found by:** A model tester. It was a regression of 8c0a2424, and was never released.
- **Symptom:** At the REPL, a task called a procedure that used the redefined alias, and its later stale store raised no error.
- **Cause:** `is_always_builtin` trusted the alias's value at compile time. The wrapper that attaches reads then ran in the calling task, and replaced its inherited reads.
- **Fix:** The rule for aliases is undone. It was a failed attempt at `bug-lost-update-through-untracked-paths.md`.
- **Cost:** A task that is started through an alias inherits no reads: `async-alias` and `map-alias` of the expected failure `lost_update_through_untracked_paths`.
- **Test:** `redefined_map_alias_discards_inherited_reads`.
