# SIGTERM on all nodes failed a job

- **Found by:** an independent model tester.
- **Symptom:** the nodes that did not run the job's thunk exited at once, although its tasks there had begun effects.
- **Cause:** a drain with no destination ignored the tasks of jobs on other nodes.
- **Fix:** a draining server asks the others for their jobs that cannot be rerun (`RemoteJobMonitor`). It stays while it has a process of
  one, or exports an object that that user's jobs or daemons made. If every server is draining, it stays while there is any such job.
- **Cost:** a draining server with such state sends a request to every server twice a second.
- **Test:** `tests/cases/tasks/sigterm_on_all_nodes_kills_job_task.py`.
