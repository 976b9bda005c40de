# A read on a cut-off server took 18 s to fail

- **Found by:** An independent model tester.
- **Symptom:** `dataset-ref` raised only after one timeout for each copy.
- **Cause:** Holders and replicas were tried one after another.
- **Fix:** Their timeouts overlap. See [hung-replica-blocks-job-result](bug-hung-replica-blocks-job-result.md).
- **Cost:** None.
- **Test:** `tests/cases/datasets/known_dataset_read_blocks_in_split.py`.
