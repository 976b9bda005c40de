# A stalled reader of stdout disabled Ctrl-C

- **Found by:** An independent model tester.
- **Symptom:** In `alate run FILE | less`, the tasks of a map ran on after Ctrl-C.
- **Cause:** The thread that polls for SIGINT wrote the progress bar, and waited for the blocked write to stdout.
- **Fix:** It only queues the bar, one at a time, and the reports of earlier failures.
- **Cost:** None.
- **Test:** `tests/cases/output/stalled_stdout_disables_interrupt.py`.
