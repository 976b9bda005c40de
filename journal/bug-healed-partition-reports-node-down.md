# Healed partition reports node down

- **Found by:** an independent model tester.
- **Symptom:** Long after a partition, a normal exit was reported as `node-down`, and a call failed.
- **Cause:** The loss mark of a pair outlived the redelivery of its messages, and turned every answer into node-down.
- **Fix:** A redelivery that covers every possibly lost message is recorded in the mark, and answers then pass unchanged.
- **Cost:** None.
- **Tests:** tests/cases/messages/healed_partition_reports_node_down.py, `SignalScenario.DownAfterARedeliveryKeepsItsReason`
- **Failed attempt:** clearing the mark also withdrew the documented report at the sender's next `send`, which
  `test_first_send_after_a_loss_raises_even_when_the_node_is_back` requires.
