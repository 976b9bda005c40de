# A service could not spawn after its job's node had stopped

- **Found by:** an independent model tester.
- **Symptom:** every process that a finished job's service spawned on a third node was killed at once.
- **Cause:** a remote spawn did not carry the claim, so the new node asked the dead caller and cancelled the attempt.
- **Fix:** a remote spawn carries the claim, as a migration does.
- **Cost:** one byte per remote spawn inside a task.
- **Test:** `tests/cases/tasks/child_killed_after_job_node_stops.py`.
