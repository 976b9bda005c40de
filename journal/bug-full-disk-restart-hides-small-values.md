# Small values were unreadable after a restart with a full disk

- **Found by:** An independent model tester.
- **Symptom:** Lookups failed until space returned.
- **Cause:** Commit markers were refused once only the catalog's reserve was left.
- **Fix:** They may use three quarters of the reserve.
- **Cost:** None.
- **Test:** `tests/cases/datasets/full_disk_restart_hides_small_values.py`.
