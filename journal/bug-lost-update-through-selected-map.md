# A map in a variable passes no reads to its tasks (open)

- **Found by:** A model tester.
- **Symptom:** With `(define selected-map (if is-parallel? parallel-map map))`, a task stores a captured stale read over another process's addition.
- **Cause:** The compiler attaches reads only where it knows that the callee starts processes.
- **Failed attempt:** 8c0a2424 attached them where the callee might, for an inline `if` and for an argument. That lost other updates and changed procedures' identity; see
  `bug-sequential-map-discards-inherited-reads.md`. No attempt was coded for variables, as it would have the same faults.
- **Test:** The expected failure `lost_update_through_selected_map`.
