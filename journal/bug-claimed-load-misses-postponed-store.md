# A claimed load missed a postponed store

- **Found by:** a model tester.
- **Symptom:** Closures with private state read a variable that the outer loop assigns, and got its value from before the batch. 0.3.0 was right.
- **Cause:** A claimed load was no `Access`, and a postponed store claims its object only for reading.
- **Fix:** Each claim records an `Access`. See [loop-accesses.md](loop-accesses.md).
- **Test:** `tests/cases/language/claimed_load_misses_postponed_store.scm`, and `tests/integration/test_loop_aliasing.py`
