# Client exit hides loss at crashed node

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: A program sends a message and ends. The receiver's node crashes before it has read the message.
  The program must say that the message may be lost, and exit with status 1.
- **Cause:** `finish_sends` skips nodes that have exited.
- **Fix:** none yet.
- **Test:** `tests/cases/messages/client_exit_hides_loss_at_crashed_node.py`, an expected failure.
