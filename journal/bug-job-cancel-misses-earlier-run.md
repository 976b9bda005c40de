# The processes of an earlier run survived job-cancel!

- **Found by:** an independent model tester.
- **Symptom:** a process that the first run had spawned on another node ran for ever.
- **Cause:** the cancellation went only through the present run.
- **Fix:** see [bug-cancellation-misses-earlier-run.md](bug-cancellation-misses-earlier-run.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_cancel_misses_earlier_run.py`.
