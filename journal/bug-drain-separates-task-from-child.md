# A drain failed a task without effects

- **Found by:** `tests/integration/test_rolling_restart.py`, once, under ThreadSanitizer.
- **Symptom:** a map whose tasks spawn processes raised "node b0 is down, and the task had begun an outside effect" during a drain.
- **Cause:** the drain moved the task's children. A child's message to its parent then claimed an effect at the caller, while the draining
  node gave the attempt up for its age. This comes from reading; eight further runs did not repeat the error.
- **Fix:** a drain does not move the processes of an attempt that it may give up.
- **Cost:** none measured.
- **Limits:** a process that the task itself spawned on another node can still claim an effect within one round trip of that moment.
- **Test:** `tests/cases/tasks/drain_separates_task_from_child.py`, which checks the move.
