# A paused holder delayed a map by 3.5 s

- **Found by:** An independent model tester.
- **Symptom:** Tasks that called `dataset-ref` waited for the failure timeout.
- **Cause:** A fetch asked the second holder only after the first had failed.
- **Fix:** The delay is now 0.2 s. See [hung-replica-blocks-job-result](bug-hung-replica-blocks-job-result.md).
- **Cost:** None.
- **Test:** `tests/cases/datasets/paused_holder_stalls_map.py`.
