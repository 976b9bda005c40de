# A message with nested procedure arguments did not compile

- **Found by:** A model tester, with random programs. It was a regression of 8c0a2424, and was never released.
- **Symptom:** `(send parent (sum-by (lambda (rate) (sum-by ...)) rates))` gave `unordered_map::at` or invalid bytecode.
- **Cause:** `add_thunk_reads` named the free variables of each procedure argument, also those that the message's expression binds.
- **Fix:** It keeps only the variables that are free in that expression.
- **Test:** `message_with_nested_procedure_arguments_fails_to_compile`.
