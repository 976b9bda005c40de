# SIGTERM ignored a job's open file

- **Found by:** an independent model tester.
- **Symptom:** a node exited 3 s after SIGTERM while a job on another node was writing to a file that its task had opened there.
- **Cause:** only processes counted as a job's need for the node.
- **Fix:** see [bug-sigterm-on-all-nodes-kills-job-task.md](bug-sigterm-on-all-nodes-kills-job-task.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/sigterm_ignores_port_of_job.py`.
