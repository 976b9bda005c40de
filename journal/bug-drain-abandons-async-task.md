# A drain ignored tasks that the node had started

- **Found by:** an independent model tester.
- **Symptom:** a daemon's `async` tasks on healthy nodes were killed after its node was drained and stopped.
- **Cause:** the drain did not list the unfinished tasks whose caller is the node.
- **Fix:** it lists them.
- **Cost:** None.
- **Test:** `tests/cases/tasks/drain_abandons_async_task.py`.
