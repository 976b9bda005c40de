# A put of a record that 0.2.0 had stored is refused for an `equal?` dataset (open)

- **Found by:** A model tester.
- **Symptom:** This version put a record of a type that a macro names. A put of the `equal?` record from 0.2.0 raised "already has a different value".
- **Cause:** Their digests differ, and a conflict compared the values only if the one being put had a qualified type.
- **Failed attempt:** A conflict compared the values if the one being put had any record type. The case passed. But every conflicting put of records then fetched the dataset,
  and a model tester got limit and replica errors in place of the conflict. It was undone, and `conflicting_record_put_raises_limit_error` guards against that.
- **After a drop:** That attempt did not help. The tombstone has only the digest, which covers a qualifier that the old record lacks. No code was
  tried for that: it needs a second digest in the tombstone, which changes the stored format.
- **Tests:** The expected failures `upgrade_refuses_put_of_stored_macro_record` and `upgrade_refuses_stored_macro_record_after_drop`.
