# await reported not-applied after an effect

- **Found by:** an independent model tester.
- **Symptom:** `await` of a task whose home had crashed raised the outcome `not-applied`, although the task's effect was visible.
- **Cause:** away from the task's home, `await` spawned a delegate there and passed on the error of its own `spawn` or `call`.
- **Fix:** `%call-at-home` runs the operation as one proxy request. Its node-down errors have the outcome `unknown`, it is resumable for the
  process's own client, and it is no child of the task.
- **Cost:** the timeout of a remote `await` starts again if the waiting process migrates, and does not run while the home is a sleeping
  client.
- **Test:** `tests/cases/tasks/await_not_applied_after_effect.py`.
