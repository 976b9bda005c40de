# A later `define` is not followed through restored summaries (open)

- **Found by:** A model tester of the fix for `lost_update_entered_after_failed_load`.
- **Symptom:** Six doublings give 7 with no error. Before that fix this program raised, but only because the definition that did not run also read the cell.
- **Cause:** `PendingSummaries` restores the summaries, but `RedefinitionTracker` keeps the source of the definition that did not run, so it does not find the old procedure's callees.
- **Fix:** None was coded. The earlier fix stays: of 1,200 random histories with a failed `load`, it improved 164 and worsened 8, of which 7 are false errors.
- **Test:** The expected failure `restored_summary_misses_later_define`.
