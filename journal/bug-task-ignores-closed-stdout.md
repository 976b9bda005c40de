# Task ignores closed stdout

- **Found by:** an independent model tester.
- **Symptom:** `alate run FILE | head` never ended if a task printed.
- **Cause:** The console relay discarded the result in the home's reply.
- **Fix:** A write to the console of the process's own client raises the home's error. The port does not count a failed write as seen, since
  the next write has its ordinal.
- **Cost:** The reply to each such write is decoded.
- **Tests:** tests/cases/output/task_ignores_closed_stdout.py
