# A map in a variable passes no reads to its tasks (open)

- **Found by:** A model tester.
- **Symptom:** With `(define selected-map (if is-parallel? parallel-map map))`, a task stores a captured stale read over another process's addition.
- **Cause:** The compiler attaches reads only where it knows that the callee starts processes.
- **Failed attempt:** 8c0a2424 attached them where the callee might, for an inline `if` and for an argument. That lost other updates and changed procedures' identity; see
  `bug-sequential-map-discards-inherited-reads.md`.
- **Second attempt, undone:** A call of a variable or an `if`, whose first argument is a `lambda` with a store, tested the callee at run time, and called `parallel-map`
  by name if it was `eq?` to that. Three of the case's four paths and `sequential_map_discards_inherited_reads` passed; `named-procedure` did not. But the code
  of every such call changed, so a repeated put of `(lambda (mapper total) (mapper (lambda (step) (set-box! total step)) '(1)))`, which the build without it had stored, was refused.
- **Test:** The expected failure `lost_update_through_selected_map`.
