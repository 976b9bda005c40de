# The rerun of a job saw a copy of the dataset that its thunk captured

- **Found by:** An independent model tester.
- **Symptom:** A job that compared captured rows with those of `dataset-ref` by `eq?` had another result after a drain.
- **Cause:** A capture refers to a large part of a dataset in place, but the stored thunk had only the reachable objects, without
  the segment's identity.
- **Fix:** The stored thunk has the whole segment, in the order of the dataset's own file, after an annotation with its id. Decoding
  it gives the dataset's hash. The annotation is an unreferenced symbol, so the format version stays 1.
- **Cost:** The thunk's file can grow by 16 MB plus the size of the captured parts.
- **Limits:** A dataset whose uncaptured remainder exceeds that is still stored as a copy of the part, as in thunks of earlier releases.
  Storing it whole would let a few thousand rows add gigabytes to each job.
- **Failed attempt:** Without `kMaxUnreachableSize`, `job_rerun_copies_part_of_large_dataset` passes. But 15 jobs that each captured 3 MB of rows of an
  83 MB dataset wrote 1.1 GB more and took 8.7 s to submit instead of 0.7 s. On a node without a disk and with `--max-memory=1G`, the seventh `job-submit`
  raised a storage error, while all 15 work with the limit. It was undone. A fix needs a thunk that refers to the dataset's file and keeps it.
- **Tests:** `job_rerun_breaks_identity_with_dataset` and `job_rerun_keeps_identity_of_dataset_parts` in `tests/cases/datasets`;
  `job_rerun_copies_part_of_large_dataset` is an expected failure.

What is open above has since been closed: see [identity](identity.md).
