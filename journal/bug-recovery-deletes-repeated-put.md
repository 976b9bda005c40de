# A recovery lost a dataset that had been put again in other bytes

- **Found by:** a model tester.
- **Symptom:** After a recovery on a lagging machine, the dataset was unreadable, and the followers deleted its intact replicas.
- **Cause:** The recovered record listed replicas that a drop had deleted. Those of the later put, of an `equal?` value with other sharing,
  had another hash, so nothing matched them with the record.
- **Fix:** If a marker has the digest of the record and other bytes, and no replica of the record can be verified, the store verifies its
  own and commits that content. Until then it collects nothing and keeps the marker.
- **Cost:** A read of up to two replicas for each such dataset when a machine follows.
- **Test:** `tests/cases/datasets/recovery_deletes_repeated_put.py`
