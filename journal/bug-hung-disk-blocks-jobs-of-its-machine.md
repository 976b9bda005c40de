# A hung disk cut its machine off from the catalog

- **Found by:** a model tester.
- **Symptom:** Jobs on that machine did not end, and submissions failed, although the other voters had a quorum.
- **Cause:** The supervisor measured the free space, and deleted a spare's etcd files, on the thread of the gateway.
- **Fix:** Both run on its disk thread.
- **Cost:** None.
- **Limit:** The start and the stop of etcd still use the disk on the gateway's thread.
- **Test:** `tests/cases/catalog/hung_disk_blocks_jobs_of_its_machine.py`
