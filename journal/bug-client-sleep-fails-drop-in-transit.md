# A drop fails after its client's sleep

- **Found by:** An independent model tester.
- **Symptom:** A `dataset-drop!` that is in progress when its client is paused for 7 s raises node-down on a healthy cluster.
- **Cause:** The request to the catalog times out during the pause, and the pause also counts against the time in which a commit is repeated.
- **Fix:** None. The error is explicit, and a repeated drop is safe.
- **Failed attempt:** `QuorumMonitor::is_quorum_overdue` restarted at the end of a pause. The case still failed 3 of 5 runs: the lookup before a drop is not repeated, and a repeated commit cannot always tell its own drop from another. It was undone.
- **Test:** `tests/cases/messages/client_sleep_fails_drop_in_transit.py`, an expected failure.
