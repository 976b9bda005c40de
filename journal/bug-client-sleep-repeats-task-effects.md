# A sleeping client's tasks repeated their effects

- **Found by:** an independent model tester.
- **Symptom:** with `--nodes 3`, a map whose client slept for 6 s added about 1350 to a box instead of 1200.
- **Cause:** a client that sent a frame before it had joined never sent its greeting, so some servers did not list it. Those forgot its
  permitted attempts at the end of the epoch and answered *not found*, which allows a rerun.
- **Fix:** the greeting is sent as soon as it exists. Independently, an executor forgets a permitted attempt only if its caller is known to
  be a server or has exited, and neither asks to resume one.
- **Cost:** None.
- **Test:** `tests/cases/tasks/client_sleep_repeats_task_effects.py`.
