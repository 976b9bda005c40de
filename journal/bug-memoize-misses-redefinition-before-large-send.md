# `memoize` missed a redefinition before a large send

- **Found by:** A model tester, in [the rule for `memoize`](memoize-inputs.md).
- **Symptom:** A price stayed stale if a task captured a book of 60,000 closures after the `define`.
- **Cause:** The search read an environment's list of bindings, which a move into a segment clears.
- **Fix:** It also reads the bindings that the stamp names, if the environment has seen their change.
- **Test:** The case `memoize_misses_redefinition_before_large_send`.
