# A download that waited for memory ended the epoch

- **Found by:** An independent model tester.
- **Symptom:** Monitors reported node-down for a live server while tasks with large captures ran.
- **Cause:** The waiting receiver asked its sender for releases, and the sender released the code that the download
  depended on.
- **Fix:** A download takes its dependencies before it waits.
- **Cost:** None.
- **Test:** `tests/cases/values/waiting_large_capture_reports_node_down.py`.
