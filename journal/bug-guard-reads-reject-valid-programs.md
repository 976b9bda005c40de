# The reads of callers' tests rejected valid programs (partly open)

- **Found by:** A tester, which is a model.
- **Symptom, cause and fix,** by case. Each is a regression from passing guard reads to setters.
  - `guard_reads_reject_sequential_reset`: a false conflict, because a store of a literal cancelled guard reads only until the next read.
    `omit_superseded_reads` now removes those before the last such store.
  - `guarded_setter_calls_exceed_procedure_size`: "procedure is too large", because each call listed a clock value per transitive input.
    It now lists two, which give the same result.
- **Open:** `unrelated_test_rejects_callee_literal_store`. A call of a procedure value before the first send counts as a read, because
  an unshared cell records that it was read but not when.
- **Failed attempt:** Without that presumed read in tests, the case passes, but a predicate that does read the cell lets the setter
  overwrite another process's update with no error, which is worse.
