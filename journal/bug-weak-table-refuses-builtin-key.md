# A received weak table refused a built-in procedure as a key

- **Found by:** An independent model tester.
- **Symptom:** A task's `(weak-table-ref table sqrt)` raised that a copy is never `eq?`.
- **Cause:** `has_cluster_identity` was false for every procedure.
- **Fix:** It is true for a built-in procedure, which is immortal and travels by name.
- **Test:** The case `weak_table_refuses_builtin_key` in `tests/cases`.
