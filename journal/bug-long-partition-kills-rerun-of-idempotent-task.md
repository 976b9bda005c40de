# After a partition of over 5 minutes, the returning server killed the reruns of idempotent tasks

- **Found by:** a model tester. It was a regression from 0.2.0.
- **Symptom:** When the partition ended, `job-result` raised "the task was killed".
- **Cause:** The executor fenced each permitted task of a caller that had been unreachable for 5 minutes. A fence names every attempt, and spreads when the servers return.
- **Fix:** A batch says whether it is idempotent. The executor then only cancels its own attempt, unless the caller is known to have exited.
- **Cost:** One byte per batch, and a new wire version. If the caller's machine loses power, the processes that such a task has spawned on other nodes are not killed, as in 0.2.0.
- **Test:** `LostCallerTest` in the simulator. It replaced a case of 340 s, and fails with the fix reverted.
