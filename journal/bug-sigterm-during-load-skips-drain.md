# SIGTERM during the start skipped the drain

- **Found by:** an independent model tester.
- **Symptom:** a node that had joined and been given work died of the signal while it waited for its `--load` program.
- **Cause:** the stop signals kept their default action until the node was ready.
- **Fix:** they are blocked once the node has joined, and end the wait for the catalog.
- **Cost:** a stop waits up to 5 s for a `--load` program that has begun.
- **Test:** `tests/cases/tasks/sigterm_during_load_skips_drain.py`.
