# The results of migrated tasks were discarded, and reported as node-down

- **Found by:** A model tester. 0.2.0 does not have the bug.
- **Symptom:** Many tasks migrated and returned large results at once. Some `await`s raised node-down for a node without a fault.
- **Cause:** Such a result is the reason of a `down` signal to the task's delegate. A reason of over 1 KB became `memory-limit` when 1/8 of
  `--max-memory` was in transit, and the delegate took every reason that is no pair for a node failure.
- **Fix:** `Signal::is_task_result`, which is not sent, exempts the result from that replacement. If the receiving node has no memory for the result,
  the task raises a limit error.
- **Cost:** As in 0.2.0, no backlog limit applies to these results in transit.
- **Tests:** `migrated_tasks_lose_results`, `oversized_result_of_migrated_task_raises_limit_error`.
