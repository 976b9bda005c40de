# Copies of two equal datasets were one object

- **Found by:** An independent model tester.
- **Symptom:** After `thaw` or a send of a list of two equal datasets, a write to the first copy changed the second.
- **Cause:** The hash of a dataset's segment covered only its content, so a node had one segment for both.
- **Fix:** It also covers the name, in a put and when the value is read from disk.
- **Cost:** Equal datasets no longer share memory or transfers.
- **Tests:** The cases `equal_datasets_are_aliased_in_copies` and `dataset_identity_survives_restart`.
