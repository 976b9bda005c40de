# A map failed with a lookup on the smaller side of a split

- **Found by:** the fault test with `split-servers`, in some runs. A model developer reproduced the error in a unit test.
- **Symptom:** a client's `dataset-map` raised "cannot look up dataset: the catalog has no quorum" after 66 ms, although the client reached every server.
- **Cause:** an entry returns a task to its caller if its lookup takes 200 ms, but failed the task if the lookup failed sooner. A lookup does so when
  it joins an earlier one that is about to time out.
- **Fix:** the entry returns the task in both cases.
- **Cost:** none.
- **Test:** `Partition.AMapSucceedsIfTheLookupOfItsEntryFailsAtOnce`.
