# Large exit reason reports node down

- **Found by:** an independent model tester.
- **Symptom:** An exit reason that did not fit on the node of a watcher ended the epoch, and fired unrelated monitors.
- **Cause:** A refused reason was decoded like any other, and the failure counted as a malformed frame.
- **Fix:** The watcher gets `memory-limit`.
- **Cost:** None.
- **Tests:** tests/cases/messages/large_exit_reason_reports_node_down.py
