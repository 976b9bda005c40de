# `memoize` repeated a call after its argument became the content of a shared cell

- **Found by:** An independent model tester.
- **Symptom:** The result for an unmodified list changed after a box that held the list was sent.
- **Cause:** Sharing moves the content into a segment. The fingerprint had covered its words, and then covered only its
  address.
- **Fix:** After a mismatch, the fingerprint is computed again through the segments that the old one did not refer to.
  If that matches, the entry stays.
- **Cost:** One more traversal of a modified argument.
- **Large arguments:** One of 64 KB or more is in a copy-on-write segment, and its fingerprint had only the id of that. Sharing copies it
  out as a write does. The fingerprint now also has a hash of the content, which the segment caches, so the first call takes one more pass.
- **Still open:** So that a miss does not take linear time, a segment is hashed at most 4 times over, and not at all for over 64 MB or
  for hundreds of objects that count by identity. The procedure is then called once more, with the right argument.
  `memoize_repeats_call_for_overlapping_arguments` is an expected failure.
- **Test:** The cases `memoize_repeats_call_after_cell_is_shared` and `memoize_repeats_call_after_large_content_is_shared`, and
  `tests/scheme/cluster/memoized_arguments_test.scm`.
