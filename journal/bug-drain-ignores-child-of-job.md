# A drain left a job's child behind

- **Found by:** an independent model tester.
- **Symptom:** a job without effects failed after SIGTERM of the node on which its child ran.
- **Cause:** a process of an attempt without the claim was not moved, on the assumption that its task would be rerun. A job is not rerun for
  another node.
- **Fix:** a drain moves such processes too. A job without effects also starts again if it raises node-down after losing a node with its
  processes.
- **Cost:** a message from the moved child to its parent counts as an effect.
- **Test:** `tests/cases/tasks/drain_ignores_child_of_job.py`, `job_fails_with_node_of_child.py`.
