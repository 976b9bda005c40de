# A memoized lattice with a counting payoff was exponential

- **Found by:** A model tester, in the first version of [the rule for `memoize`](memoize-inputs.md).
- **Symptom:** 16 steps took 131,071 calls in place of 153.
- **Cause:** Each call of the payoff changed a variable that the argument reaches, or the argument reached a port or, inside `gradient`, a differentiated number.
- **Fix:** Once a nested call has left its own sources changed, the entries of the outermost call stay valid until that returns. Trusting them from the start would miss a recursion that binds a parameter or sets and restores a box.
  Ignoring a written source for good would hide later changes by the caller.
- **Test:** The cases `memoized_lattice_with_counting_payoff_is_exponential` and `memoized_lattice_is_exponential_in_gradient`.
