# After an upgrade, a `$` pattern did not match a stored record of a macro's type

- **Found by:** A model tester, with the binary of 0.2.0.
- **Symptom:** The record satisfied the predicate, but `match` took the next clause. A stored procedure's pattern likewise missed a new record.
- **Cause:** `$` calls the built-in `%record?` with a type that is not a constant, and that compared the types exactly.
- **Fix:** `%record?` accepts the qualified forms of its type and the unqualified one, in the interpreter, native code and compiled loops. The uses of a
  macro stay distinct. No bytecode or digest changes.
- **Cost:** Two loads and comparisons per failed `$` test of a record, or per test in a compiled loop.
- **Test:** The case `upgrade_breaks_match_of_macro_record`, which has the bytes that 0.2.0 stored.
