# A second signal did not end the drain in a container

- **Found by:** an independent model tester.
- **Symptom:** `alate node` as process 1 ignored the second SIGTERM.
- **Cause:** it relied on the default action, which the kernel does not apply to process 1.
- **Fix:** process 1 installs a handler that exits.
- **Cost:** None.
- **Test:** `tests/cases/tasks/second_signal_ignored_in_container.py`.
