# `memoize` missed the first definition of a name

- **Found by:** A model tester, in the first version of [the rule for `memoize`](memoize-inputs.md).
- **Symptom:** A result that a `guard` had made for an unbound name stayed after the `define`.
- **Cause:** Only the replacement of a value counted as a change.
- **Fix:** The first definition counts too.
- **Test:** The case `memoize_misses_first_definition`.
