# A backup of a machine with a full disk lacked confirmed puts

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `cluster status` showed no under-replicated file and the drain succeeded, but the restored copy had 7 of 200 datasets.
- **Cause:** A drain does not wait for the catalog's replica on a full or failed disk, so that the disk can be repaired. The guide's
  other condition, the count of under-replicated files, ignored the catalog, which has every name and the values of up to 2 KiB.
- **Fix:** The catalog counts as an under-replicated file, on every machine, while a running store's replica is not up.
  `cluster status` names that machine. The guide's condition is then false, for a failed disk too.
- **Cost:** The count is also nonzero while a new or restarted member catches up.
- **Limit:** The drain itself still succeeds. If the disk fills between the status and the stop, the copy lacks what was confirmed
  after it filled. The guide therefore checks the status after the drain.
- **Checked:** With two and with three machines, each of about 620 readings in 35 s showed the count 1. It was 0 a second after space was freed.
- **Test:** `tests/cases/catalog/backup_of_full_disk_loses_puts.py`
