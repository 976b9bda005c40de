# A client's sleep fails a task whose process on another server begins an effect (open)

- **Found by:** A model tester. 0.2.0 has the bug too.
- **Symptom:** The client is stopped for 4.5 s or more. A task's process on another server reaches the task's first effect meanwhile. After the wake,
  `await` raises node-down for a live server, the effect can still be applied, and the task is not rerun. The task's own first process can also
  trigger it, if the task has had a process on another server.
- **Cause (from reading the code):** `TaskExecutor::review_attempt` kills the unpermitted attempt, while the joined node repeats its claim. After the
  wake, `TaskDispatcher::handle_join` grants that claim before it learns that the attempt is gone, and `handle_lost_attempt` keeps the claim.
- **Attempts:** None was coded: the bug was found too late before the release. A claim from a joined node should need the executor's confirmation
  that the attempt still runs, which changes the protocol.
- **Test:** `client_sleep_fails_task_whose_child_begins_effect`, an expected failure.
