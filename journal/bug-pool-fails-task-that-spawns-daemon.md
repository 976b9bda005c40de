# `spawn-daemon` selected an ephemeral server

- **Found by:** a model tester.
- **Symptom:** Without a node it raised in a task on an ephemeral machine, and at random on a client.
- **Cause:** It chose among `(nodes)`.
- **Fix:** It chooses among the permanent servers.
- **Test:** `pool_fails_task_that_spawns_daemon`
