# A hash table lost a procedure key after a callee was redefined

- **Found by:** An independent model tester.
- **Symptom:** The key was listed, but a lookup missed it, also in a weak table.
- **Cause:** Recompilation replaced the closure in the table's entries, and a closure is hashed by address or by its code.
- **Fix:** A table that reaches a replaced closure is rehashed at once. Closures are not replaced at all if the new code
  equals the old.
  A new closure gets the weak-table entries of the old one.
- **Cost:** None.
- **Limits:** If the code changes, its literals are new objects, and a table with a custom hash is not rehashed.
- **Test:** The case `redefinition_loses_procedure_key` in `tests/cases`.
