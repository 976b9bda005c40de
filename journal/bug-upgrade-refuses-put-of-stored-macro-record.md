# A put of a record that 0.2.0 had stored was refused for an `equal?` dataset

- **Found by:** A model tester.
- **Symptom:** This version put a record of a type that a macro names. A put of the `equal?` record from 0.2.0 raised "already has a different value".
- **Cause:** Their digests differ, and a conflict compared the values only if the one being put had a qualified type.
- **Fix:** A conflict compares the values if the one being put has any record type. The caller's node need not know the qualified type. No digest changes.
- **Cost:** A conflicting put of records fetches the dataset before it raises.
- **Open:** The put is still refused after a drop. The tombstone has only the digest, which covers a qualifier that the old record lacks. No code was
  tried for that: it needs a second digest in the tombstone, which changes the stored format.
- **Tests:** The case `upgrade_refuses_put_of_stored_macro_record`, and the expected failure `upgrade_refuses_stored_macro_record_after_drop`.
