# The redefinition of a built-in missed a procedure in a weak table

- **Found by:** A model tester.
- **Symptom:** The procedure kept the built-in. So did one in the cache of `memoize`.
- **Cause:** The search for closures began only at the bindings and the running programs.
- **Fix:** It also begins at the process's weak entries, memoized results and copies of promises.
- **Test:** The case `builtin_redefinition_misses_weak_table_value`, and `tests/integration/test_rebinding.py`.
