# The order of a restart failed a job that names a node

- **Found by:** an independent model tester.
- **Symptom:** After a restart of every machine, a job without effects failed for good if a node in its `async` or holder list started last.
- **Cause:** An error that names a stopped node was final. That suits the home of a cell, but a node's name returns.
- **Fix:** On a cluster with disks, a job that has started again and whose thunk reaches no cell or port waits for that node, within
  its 10 tries.
- **Cost:** Such a job fails after about 5 minutes instead of at once if the node never returns.
- **Test:** `tests/cases/tasks/restart_order_fails_pinned_job.py`
