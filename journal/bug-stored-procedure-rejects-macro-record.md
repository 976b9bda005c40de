# A stored procedure rejected a new record of a macro's type

- **Found by:** An independent model tester.
- **Symptom:** A predicate that 0.2.0 had stored returned `#f` for a record made from the same source after the upgrade.
- **Cause:** Such types are now qualified, and stored code tests for the unqualified type.
- **Fix:** `IsRecord` accepts the qualified forms of its type. The procedures of a qualified type test for the unqualified one exactly, so the uses of
  a macro stay distinct.
- **Cost:** A load and a comparison per failed record test. A loop that tests for the unqualified type is not vectorized once a qualified form exists.
- **Limits:** A loop that a node had vectorized before it met any qualified form needed
  [another fix](bug-vectorized-stored-procedure-rejects-macro-record.md).
- **Test:** The case `stored_procedure_rejects_macro_record`, which has the bytes that 0.2.0 stored.
