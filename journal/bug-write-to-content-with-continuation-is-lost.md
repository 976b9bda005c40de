# A write to a content with a continuation was lost

- **Found by:** An independent model tester.
- **Symptom:** A write to `(unbox box)` neither raised nor took effect if the content had a continuation. Version 0.2.0 raised.
- **Cause:** The read returned the writable original.
- **Fix:** A read always returns the read-only content. The original continuation is found when its copy is called.
- **Cost:** The continuation that is read back is not `eq?` to the original, as in 0.2.0.
- **Test:** The case `write_to_content_with_continuation_is_lost`.
