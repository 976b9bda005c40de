# A job's log lost output after a partition

- **Found by:** An independent model tester.
- **Symptom:** A job was `done`, and its log lacked most lines of a child that had been cut off for 5 s.
- **Cause:** A write to an unreachable node was buffered and reported as done, so the job could end and close its log
  first.
- **Fix:** `JobLogRelay` buffers nothing. The writer waits until the write is applied, or the catalog shows that the run
  is over.
- **Cost:** A process of a job that prints stops while it cannot reach the job's node.
- **Test:** `tests/cases/output/job_log_loses_child_output.py`.
