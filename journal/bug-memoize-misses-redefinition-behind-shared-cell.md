# `memoize` missed a redefinition behind a shared cell

- **Found by:** A model tester, in the first version of [the rule for `memoize`](memoize-inputs.md).
- **Symptom:** The cache stayed once a task had captured the variable that held the callee.
- **Cause:** The search for redefined names stopped at a shared cell.
- **Fix:** It enters the cells and weak tables of its node. One on another node counts as using every definition that has been sent.
- **Test:** The case `memoize_misses_redefinition_behind_shared_cell`.
