# `memoize` missed the current input port

- **Found by:** A model tester, in [the rule for `memoize`](memoize-inputs.md).
- **Symptom:** A reader that was an argument returned the first input's result for the second.
- **Cause:** Code names that parameter directly, so no environment has it.
- **Fix:** It is a source of any arguments that may reach code. The console counts as unchanged.
- **Test:** The case `memoize_misses_current_input_port`.
