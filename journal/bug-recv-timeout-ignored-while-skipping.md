# Recv timeout ignored while skipping

- **Found by:** an independent model tester.
- **Symptom:** `(after 0.1)` fired only when a feed of unmatched messages ended.
- **Cause:** The deadline was tested only with an empty mailbox.
- **Fix:** After the deadline a scan takes the arrived messages once more, and then ends.
- **Cost:** None.
- **Tests:** tests/cases/messages/recv_timeout_ignored_while_skipping.py
