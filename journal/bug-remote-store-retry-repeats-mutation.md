# A repeated store mutated a copy at the home

- **Found by:** An independent model tester.
- **Symptom:** Two processes got the same id from a remote counter.
- **Cause:** The repetition was frozen, but was sent as a mutable copy.
- **Fix:** It stays read-only: see [remote_box_update_drops_mutation](bug-remote-box-update-drops-mutation.md) and
  [repeated_update_after_mutation](bug-repeated-update-after-mutation.md).
- **Test:** The case `remote_store_retry_repeats_mutation` in `tests/cases`.
