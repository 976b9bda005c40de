# After an upgrade, a restored dataset of a macro's record type could get a second value

- **Found by:** A model tester.
- **Symptom:** 0.2.0 put and dropped a dataset, and this version restored it. A put of records from another use of the macro, which were not `equal?`
  to the dataset, then returned normally, and after a drop it replaced the value.
- **Cause:** The [earlier fix](bug-upgrade-refuses-macro-record-after-drop.md) committed the value with qualified types under the unqualified digest,
  which every use of the macro shares.
- **Fix:** After a conflict, the put is repeated with a copy of the value whose types are unqualified, under that copy's own digest. So it restores the
  value that 0.2.0 had, which is `equal?` to that of every use and is accepted by their procedures, like a dataset that was never dropped. Replacing
  the digest instead would need a second digest in the request. No format or digest changes.
- **Cost:** A put of such records that conflicts copies its value. One that does not is no longer hashed twice.
- **Test:** The case `upgrade_gives_macro_record_dataset_two_values`. The tester's script assumed that the restored value is not `equal?` to the other
  use's. The case instead requires that a put succeeds exactly if they are `equal?`, and that the dataset keeps its value.
