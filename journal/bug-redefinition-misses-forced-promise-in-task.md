# A forced promise from a shared box followed `define` only in its owner

- **Found by:** A model tester.
- **Symptom:** After the `define`, a task that captured the promise ran its old thunk.
- **Cause:** Detachment stopped at the state of a forced promise. The promise stayed in the cell's large segment, which a send references, so it did not carry
  the owner's result.
- **Fix:** Detachment passes through that state without replacing it. The private copy of the promise has the owner's forced state.
- **Cost:** Such a `define` also copies the promise's old thunk.
- **Tests:** The case `redefinition_misses_forced_promise_in_task`.
