# `memoize` repeated a call after a send of data that contained its argument

- **Found by:** An independent model tester.
- **Symptom:** The result for one trade changed after the list of all trades was sent.
- **Cause:** The send moved the list into a copy-on-write segment, and the fingerprint then covered only an address.
- **Fix:** As for [a shared cell](bug-memoize-repeats-call-after-cell-is-shared.md). An argument of up to 4 KB is also
  hashed by content inside such a segment, so a write to another part does not count.
- **Cost:** A hit with a larger argument first copies up to 4 KB in vain.
- **Test:** `tests/cases/language/memoize_repeats_call_after_enclosing_send.py`, and
  `tests/scheme/cluster/memoized_arguments_test.scm`.
