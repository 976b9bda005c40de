# A job that repeated a put failed after the upgrade

- **Found by:** An independent model tester.
- **Symptom:** Its rerun failed with "already has a different value" if it had put a `column-sum`, or a record whose type a macro names.
- **Cause:** Compensation changed the last bits of ordinary sums. The digest of such a record covers the qualifier of its type.
- **Fix:** `column-sum` keeps the result of 0.2.0 unless its relative error exceeds 1e-10. After a conflict, a value with such a record is
  compared with the stored one by `equal?`.
- **Cost:** A sum may have that error. A conflicting put of such a record fetches the stored value.
- **Limits:** If the terms nearly cancel, 0.2.0 stored an inaccurate sum, and the put of the accurate one is still refused.
- **Test:** The case `upgrade_refuses_repeated_put`. `upgrade_refuses_repeated_cancelling_sum` is an expected failure.
