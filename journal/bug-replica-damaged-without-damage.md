# `replica_damaged` was logged for an intact replica

- **Found by:** a model that ran the fault test.
- **Symptom:** The warning came 55 ms after a put, and caused a needless copy.
- **Cause:** By the code, a sweep listed the file while it was partial, and compared it after its commit.
- **Fix:** A sweep ignores the partial file of a replica that was recorded after the sweep began.
- **Cost:** None.
- **Test:** `Durability.ASweepDoesNotReportAReplicaThatWasPartialInItsListing`, which delays the result of the listing.
