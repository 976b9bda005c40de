# A job on a paused server ended as `done` after `alate kill`

- **Found by:** a model tester.
- **Symptom:** The command exited with 0 during a pause of 2 s, and the job stored the value of its error handler.
- **Cause:** The round that cancels jobs waited only 0.5 s, so the resumed job saw its tasks die first.
- **Fix:** That round waits until each server has answered or is down, like the others. A server that misses it makes the exit status 1.
- **Cost:** A server that has just failed delays the kill on the others by 3.5 s, and an overloaded one by up to 15 s.
- **Limit:** A job on a server that the command reports as silent can still see its tasks die.
- **Test:** `tests/cases/tasks/kill_with_paused_server_ends_job_as_done.py`
