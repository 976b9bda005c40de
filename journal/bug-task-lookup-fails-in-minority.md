# A task's `dataset-ref` failed in the minority of a split

- **Found by:** a model that ran maps during partitions.
- **Symptom:** A map whose tasks read a dataset that was put during a split raised "no quorum", although its client reached every server.
- **Cause:** A task was rerun outside the partition only for unreachable holders, and not for a failed lookup of the name.
- **Fix:** A node-down error from the catalog reruns the task under the same conditions.
- **Cost:** Such a map waits about 4 s for each attempt in the minority.
- **Test:** `tests/cases/datasets/task_lookup_fails_in_minority.py`
