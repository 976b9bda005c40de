# A slow daemon's name was not found during a drain

- **Found by:** An independent model tester.
- **Symptom:** A daemon waited over 5 s in a map when the drain began. Its sibling, which had moved, then got `#f` from `whereis`, and later daemons started on another server than the service.
- **Cause:** After 5 s with anything left, the drain chose a new destination for daemons, in case theirs was refusing them. The names were announced there, while the queued move still went to the first.
- **Fix:** The destination changes only after a move to it has failed.
- **Cost:** None.
- **Test:** `tests/cases/migration/slow_daemon_loses_name_in_drain.py`
