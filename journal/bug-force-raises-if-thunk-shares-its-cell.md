# `force` raised if the thunk shared the promise's cell

- **Found by:** A model tester.
- **Symptom:** A lazy total ran all its tasks, and then raised a read-only error.
- **Cause:** `force` tested for a read-only state only before the thunk.
- **Fix:** The result goes to the process's copy of the promise if the state has become read-only. The call sites of `%force-promise` keep their indexes, which stored continuations name.
- **Cost:** One call per promise.
- **Test:** The case `force_raises_if_thunk_shares_its_cell`.
