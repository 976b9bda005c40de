# Client exit hides loss at crashed node

- **Found by:** an independent model tester.
- **Symptom:** A program sent a message and ended with status 0, although the receiver's node had crashed before it read the
  message.
- **Cause:** `finish_sends` skipped the losses at nodes that had exited.
- **Fix:** It reports them too.
- **Cost:** A program whose unacknowledged message met a crash exits with 1, unless a `send`, `recv`, link or monitor has told it.
- **Tests:** `tests/cases/messages/client_exit_hides_loss_at_crashed_node.py`
