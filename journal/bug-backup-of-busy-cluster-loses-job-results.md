# The backup of a busy machine listed files that it lacked

- **Found by:** An independent model tester.
- **Symptom:** Jobs that ended in the 0.3 s of `cluster stop` were restored as `done` without a result, and datasets of that time were listed but lost.
- **Cause:** A drained node leaves the cluster 0.3 s before it exits, and etcd stopped only after the nodes. Meanwhile its log recorded files that went to the other machines.
- **Fix:** `cluster stop` and `alate node` stop the catalog member first. The nodes of a `cluster start` that are stopped by separate signals still leave before their router does.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/catalog/backup_of_busy_cluster_loses_job_results.py`.
