# The put of an isolated node had the outcome `unknown`

- **Found by:** A model that reviewed the history of the tests.
- **Symptom:** The docs promise `not-applied` for a put that fails before its commit. Commit 520cb63 had weakened the
  check of that.
- **Cause:** The caller's 4.4 s timeout did not know how far the coordinator had got.
- **Fix:** A coordinator asks the caller before it commits, unless the value is small and the caller is another node. A
  put that was never confirmed is `not-applied`.
- **Cost:** One round trip for a put of over 2 KiB.
- **Test:** `Datasets.StayReadableAfterAFailedPutOfAnotherValue`, with its original check.
