# `memoize` repeated its calls after a migration

- **Found by:** An independent model tester.
- **Symptom:** The results for symbols, strings and quoted data changed when the process moved.
- **Cause:** The fingerprint hashed addresses, segment ids, pids and refs, whose bits differ between nodes.
- **Fix:** It lists those objects, so that they migrate with it. For a copy-on-write segment it hashes the id that the
  manifest carries.
- **Cost:** An entry has a pair for each segment, record type, pid or ref that its private arguments point to.
- **Test:** `tests/cases/migration/memoize_repeats_call_after_migration.scm`, and
  `tests/scheme/cluster/memoized_arguments_test.scm`.
