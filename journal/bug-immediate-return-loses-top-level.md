# A process that migrated straight back lost its top level, or crashed the node

- **Found by:** A model developer, with random programs of migrations, sends and definitions.
- **Symptom:** After `eval` and two migrations, away and back, a `define` missed a shared procedure in about 1% of the runs. Less often the node aborted
  with "corrupted double-linked list". A `sleep` of 3 ms between the migrations hid both.
- **Cause:** The node frees the record of a migrated process on a worker, later. The process that had returned found that record's `Namespace` by its id.
  So it did not count as migrated, and the exit handler of the old record could free the `Namespace` during a compilation.
- **Fix:** The key of a `Namespace` includes the process record.
- **Cost:** One word per `Namespace`.
- **Test:** `immediate_return_loses_top_level`.
