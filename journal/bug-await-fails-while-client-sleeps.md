# await failed while the client slept

- **Found by:** an independent model tester.
- **Symptom:** a pinned or effectful task that awaited another task of its client failed with node-down after a sleep of 6 s.
- **Cause:** the delegate was reached by `call`, which does not wait for a sleeping client.
- **Fix:** a resumable request. See [bug-await-not-applied-after-effect.md](bug-await-not-applied-after-effect.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/await_fails_while_client_sleeps.py`.
