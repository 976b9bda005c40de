# A job that had linked to its workers was not rerun

- **Found by:** a model tester.
- **Symptom:** After the loss of a worker's node, a job without effects failed with `node-down`.
- **Cause:** A link delivers that symbol, and only a condition counted as a node-down error.
- **Fix:** The symbol counts too.
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_with_linked_workers_is_not_rerun.py`
