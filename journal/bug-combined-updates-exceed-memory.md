# Combined remote updates exceeded the memory limit

- **Found by:** An independent model tester.
- **Symptom:** Of 5,000 concurrent `box-update!` calls on a remote box of 32 KB, up to 75% failed with
  `--max-memory=256M`.
- **Cause:** A batch had no size limit, and the home keeps every result until the batch ends.
- **Fix:** A batch has at most 16 updates at first. The limit doubles after a reply of up to 32 KB, and halves after a
  larger one.
- **Cost:** Updates with large results take one round trip each.
- **Test:** The case `combined_updates_exceed_memory` in `tests/cases`.
