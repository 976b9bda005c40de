# A client's write failed in a split although it reached a quorum

- **Found by:** the fault test with `split-servers`, in about one run in ten. A model developer traced it.
- **Symptom:** `dataset-drop!` raised "the catalog has no quorum" after 3.7 s.
- **Cause:** the client had sent the write to a host in the minority, and then changed hosts. It reported the former host's `not-applied` as final.
- **Fix:** it sends such a write to the current host. If the request's timeout comes first, the outcome is unknown, and drops and cancellations repeat it.
- **Cost:** none.
- **Test:** `RemoteCatalogTest.WriteThatTheFormerSessionDidNotApplyUsesTheNextOne`.
