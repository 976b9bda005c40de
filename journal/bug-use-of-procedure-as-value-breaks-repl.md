# A recompilation broke the REPL

- **Found by:** A model tester.
- **Symptom:** After a procedure with a recursive `memoize` and a `set!` was passed to `map`, every form failed with `unordered_map::at`.
- **Cause:** A copy of an expression gave each bound variable a copy. A variable that is captured before its initialization has no binding form, so it kept the holder of the original.
- **Fix:** Such a variable is copied with its holder.
- **Test:** The case `use_of_procedure_as_value_breaks_repl`.
