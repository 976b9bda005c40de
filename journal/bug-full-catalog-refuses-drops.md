# A full catalog refused drops

- **Found by:** an independent model tester, by reading the code.
- **Symptom:** With 8 GiB of live records, nothing could free space.
- **Cause:** At its quota etcd refuses every transaction with a put, and a drop writes a tombstone.
- **Fix:** etcd's quota is 10 GiB. From 8 GiB on, the gateway accepts only transactions that delete a key. It
  was not run at that size.
- **Cost:** Up to 2 GiB more disk.
- **Test:** `CatalogSpace.AFullCatalogAcceptsReadsAndTransactionsThatDeleteAKey`
