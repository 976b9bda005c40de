# A job's log lost the output of nested tasks

- **Found by:** An independent model tester.
- **Symptom:** The log of a finished job lacked lines of tasks that had been cut off from its node.
- **Cause:** See [the child's output](bug-job-log-loses-child-output.md). A result waited only for the backlog to its
  direct caller.
- **Fix:** The same.
- **Cost:** None.
- **Test:** `tests/cases/output/job_log_loses_nested_output.py`.
