# After a failed listing of `markers/`, old markers overrode newer ones

- **Found by:** a model tester.
- **Symptom:** At a later start without a quorum, a dropped dataset was readable and an existing one was not.
- **Cause:** `MarkerLog` took the failure for an empty directory, and numbered its segments from 1 again.
- **Fix:** A write after a failed listing lists again first, and fails if that does. A listing includes a file whose `stat` has an I/O error.
- **Cost:** The segments that were not loaded are removed by the next compaction, like unreadable ones, so a recovery cannot adopt from them.
- **Test:** `tests/cases/catalog/marker_listing_error_restores_dropped_dataset.py`, `MarkerLog.ASegmentWrittenAfterAFailedListingFollowsTheExistingOnes`
