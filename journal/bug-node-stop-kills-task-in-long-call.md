# A stopping node failed the tasks that were in a long call

- **Found by:** a model tester.
- **Symptom:** A map or job failed for good with "the task was killed".
- **Cause:** The stop kills such a process to get its thread back, and its exit was reported as the task's result before the node's own exit.
- **Fix:** A process that must exit while its node stops loses its frames and stays in the process table. So no result, exit reason or "no process" answer leaves the node, and its peers see only the node's exit.
- **Options:** Muting the channels would lose the bounces and acknowledgements of the last moments of a drain. Announcing the exit first would let another node take over a store that is still being written. Neither was built.
- **Test:** `node_stop_kills_task_in_long_call`
