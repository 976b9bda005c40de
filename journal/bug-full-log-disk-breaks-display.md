# A full disk broke `display` for good

- **Found by:** An independent model tester.
- **Symptom:** After one failed write to a server's log, every `display` there raised "Broken pipe".
- **Cause:** The error flag of `stdout` was never cleared.
- **Fix:** After a failure each write is tried at once, and raises only if it fails itself.
- **Cost:** None.
- **Test:** `tests/cases/output/full_log_disk_breaks_display.py`.
