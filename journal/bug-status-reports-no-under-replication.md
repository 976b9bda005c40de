# The status showed no under-replicated files just after a join

- **Found by:** An independent model tester.
- **Symptom:** The count was zero for up to 0.7 s although no file had been copied.
- **Cause:** It came from the last scan, and was reported a tick later.
- **Fix:** A change of members is handled and reported at once, and every file counts until the scan ends.
- **Cost:** The count is too high during that scan.
- **Test:** `tests/cases/datasets/status_reports_no_under_replication.py`.
