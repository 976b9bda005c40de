# A short partition confirmed a put on one of two disks

- **Found by:** A model tester of [a fix for a false error](bug-large-put-fails-after-power-off-of-drained-machine.md), which caused it. No release had it.
- **Symptom:** With two machines of several nodes, up to 17 of 30 puts returned after a partition of 4 s with a replica only on the voter. After the voter's loss they were unreadable.
- **Cause:** The timeout of one node removed its whole machine from the write's targets, while the store still had a leader.
- **Fix:** That fix was undone.
- **Cost:** The false error is back.
- **Test:** `tests/cases/catalog/short_partition_confirms_put_on_one_disk.py`
