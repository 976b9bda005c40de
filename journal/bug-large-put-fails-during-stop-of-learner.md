# With two machines, large puts failed during a rolling restart

- **Found by:** a model tester.
- **Symptom:** Puts of over 2 KiB raised node-down while a machine started or stopped.
- **Cause:** Its supervisor was live, but it had no server for the replica.
- **Fix:** The write waits up to 4 s for that state to end.
- **Cost:** If the state lasts, each attempt fails 4 s later.
- **Test:** `tests/cases/catalog/large_put_fails_during_stop_of_learner.py`
