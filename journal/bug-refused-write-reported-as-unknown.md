# A write that etcd had only refused was reported as unknown

- **Found by:** one failure of `EtcdCatalogTest.RequestsFailWithoutAQuorum` on an overloaded machine. The cause is from reading the code;
  20 more runs passed.
- **Symptom:** Without a quorum, a write failed with another kind than not applied.
- **Cause:** A refused write was sent again every 50 ms up to its deadline. If the last refusal took longer than that, the attempt was in
  flight at the deadline.
- **Fix:** In its last second, a refused write is sent again only once a voter reports a quorum.
- **Cost:** In that second, a retry after an election waits for the next health check.
- **Test:** `TransactionBatcherTest.RefusedWriteAwaitsAQuorumNearItsDeadline`
