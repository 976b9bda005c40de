# A client kept a value that a restored catalog had lost

- **Found by:** An independent model tester.
- **Symptom:** It read the old value of a name that had been bound again.
- **Cause:** The cluster id was unchanged, and the cache ignored a record with a lower revision.
- **Fix:** A client discards its records when a server reports another digest, or when the revision of the catalog has
  decreased.
- **Cost:** None.
- **Test:** `tests/cases/datasets/restore_leaves_stale_client_cache.py`.
