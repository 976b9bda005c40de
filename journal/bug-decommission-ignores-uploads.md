# A decommission ignored uploads in flight

- **Found by:** An independent model tester.
- **Symptom:** Job results that a slow disk was writing were committed on the decommissioned machine alone, and were
  lost with it.
- **Cause:** A write chose its stores once, and its commit did not check them.
- **Fix:** The commit has the condition that none of its stores is decommissioned, and a put, a submission or a result
  that fails it is written again. A write also adds the stores that join while it runs.
- **Cost:** Up to three more conditions per commit of a file.
- **Test:** `tests/cases/datasets/decommission_ignores_uploads.py`.
