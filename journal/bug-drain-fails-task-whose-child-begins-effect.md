# A drain failed a task whose process on another server began an effect at that moment

- **Found by:** a model tester.
- **Symptom:** `await` raised "node b0 is down, and the task had begun an outside effect" in a plain drain.
- **Cause:** The draining executor killed an attempt for which it had not requested the claim. A process of the attempt on another node
  requests the claim directly from the caller, whose permit crossed the executor's `kAbandoned`.
- **Fix:** For an attempt with remote processes, the executor sends `kAbandoned` with the existing flag `has_survivors`, and lets it run.
  The caller cancels and reruns it, unless it has sent the permit. If the caller is unreachable, the executor kills the attempt as before.
- **Cost:** One round trip in the drain. The encoding is unchanged.
- **Tests:** `tests/cases/tasks/drain_fails_task_whose_child_begins_effect.py`. `drain_reruns_task_with_remote_child.py` checks that such
  an attempt is still rerun.
