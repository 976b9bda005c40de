# A `lambda` after a `parallel-map` argument became a different value

- **Found by:** A model tester. It was a regression of 8c0a2424, and was never released.
- **Symptom:** In `(receiver parallel-map (lambda ...))`, the receiver got a wrapper that held a cell's version. A repeated put was refused, and `memoize` called again.
- **Cause:** `find_procedure_index` presumed that the callee applies one argument to the other.
- **Fix:** That rule is undone; see `bug-sequential-map-discards-inherited-reads.md` for the cost.
- **Test:** `procedure_after_map_argument_is_wrapped`.
