# A job that repeated a put failed after the upgrade

- **Found by:** An independent model tester.
- **Symptom:** Its rerun failed with "already has a different value" if it had put a `column-sum`, or a record whose type a macro names.
- **Cause:** Compensation changed the last bits of ordinary sums. The digest of such a record covers the qualifier of its type.
- **Fix:** `column-sum` keeps the result of 0.2.0 unless its relative error exceeds 1e-10. After a conflict, a value with such a record is
  compared with the stored one by `equal?`.
- **Cost:** A sum may have that error. A conflicting put of such a record fetches the stored value.
- **Limits:** If the terms nearly cancel, 0.2.0 stored an inaccurate sum, and the put of the accurate one is still refused. A name has one value, so the
  rerun can succeed only if it computes the inaccurate sum again. A detached program is stored as source, so that needs the inaccurate
  `column-sum` for new programs too: a silent wrong answer in place of one error at an upgrade. The documents of 0.2.0 already
  promise compensated sums, so its result was the bug. No build can pass both the expected failure and `column_sum_is_not_compensated`:
  together they require a put of 1.0 to succeed for a name whose value is 0.0.
- **Not attempted:** Resolving `column-sum` in stored bytecode to the former procedure. It would miss detached programs, and a stored
  `column-sum` would no longer be `eqv?` to the built-in.
- **Test:** The case `upgrade_refuses_repeated_put`. `upgrade_refuses_repeated_cancelling_sum` is an expected failure.
