# A retry of etcd deleted the former replica

- **Found by:** a model tester.
- **Symptom:** A machine that lost its peers while it rejoined had an empty catalog after a recovery, although its disk had 60 GB free.
- **Cause:** [An earlier fix](bug-former-replica-blocks-learner-snapshot.md) took any second start of a new member for a lack of space.
- **Fix:** Only a measured lack of space deletes the former replica.
- **Cost:** If the catalog has more than doubled and the disk cannot hold both replicas, the member waits for the operator to free space.
- **Test:** `tests/cases/catalog/etcd_retry_deletes_former_replica.py`
