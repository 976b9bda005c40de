# command-line failed in a task while the client slept

- **Found by:** an independent model tester.
- **Symptom:** `await` and `(command-line)` in a task raised node-down during a sleep of 8 s.
- **Cause:** both spawned a process on the client and called it.
- **Fix:** both use a resumable request. See [bug-await-not-applied-after-effect.md](bug-await-not-applied-after-effect.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/client_sleep_fails_dependent_task.py`.
