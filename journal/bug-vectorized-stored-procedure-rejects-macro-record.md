# A vectorized stored procedure rejected a new record of a macro's type

- **Found by:** A model tester.
- **Symptom:** A hot loop that 0.2.0 had stored summed 0.0 instead of 100000.0, because its predicate returned `#f` for new records.
- **Cause:** `IsRecord` was translated to an exact comparison if the node had no qualified form of the type at that time. The compiled loop stayed in
  use after one arrived.
- **Fix:** The loop checks the type's `has_qualified_form` flag at each run. If it is set, the scalar code runs, and the loop is not compiled again.
- **Cost:** One loop-invariant load and check per record type in a compiled loop.
- **Test:** The case `vectorized_stored_procedure_rejects_macro_record`.
