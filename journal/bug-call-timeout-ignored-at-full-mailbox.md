# Call timeout ignored at full mailbox

- **Found by:** an independent model tester.
- **Symptom:** A `call` with a timeout of 0.05 s took 3.8 s.
- **Cause:** Each retry at a full mailbox or channel started a new deadline.
- **Fix:** An unsent request keeps the deadline between retries.
- **Cost:** None.
- **Tests:** tests/cases/messages/call_timeout_ignored_at_full_mailbox.py
