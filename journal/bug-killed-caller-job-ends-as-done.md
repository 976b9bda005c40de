# A killed job that called another job ended as `done`

- **Found by:** a model tester.
- **Symptom:** After `alate kill --user`, it stored the value of its error handler.
- **Cause:** The first round of the kill already stopped the thunks. The signal of one could reach another server before that round did.
- **Fix:** The first round only makes the runs ignore their thunks. The second cancels them, or a timer after 5 s if the command has died.
- **Cost:** None.
- **Test:** `tests/cases/tasks/killed_caller_job_ends_as_done.py`
