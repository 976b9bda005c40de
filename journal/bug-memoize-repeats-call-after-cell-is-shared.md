# `memoize` repeated a call after its argument became the content of a shared cell

- **Found by:** An independent model tester.
- **Symptom:** The result for an unmodified list changed after a box that held the list was sent.
- **Cause:** Sharing moves the content into a segment. The fingerprint had covered its words, and then covered only its
  address.
- **Fix:** After a mismatch, the fingerprint is computed again through the segments that the old one did not refer to.
  If that matches, the entry stays.
- **Cost:** One more traversal of a modified argument.
- **Still open:** An argument of 64 KB or more is in a copy-on-write segment, and its fingerprint has only the id of
  that. Sharing copies it out as a write does, so the two cannot be told apart. Hashing the whole argument at each miss
  would make a small computation on a large argument linear. The procedure is called once more, with the right argument.
  `memoize_repeats_call_after_large_content_is_shared` is an expected failure.
- **Test:** `tests/cases/language/memoize_repeats_call_after_cell_is_shared.scm`, and
  `tests/scheme/cluster/memoized_arguments_test.scm`.
