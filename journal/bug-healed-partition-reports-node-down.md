# Healed partition reports node down

- **Found by:** an independent model tester.
- **Symptom:** Long after a partition, a normal exit was reported as `node-down`, and a call failed.
- **Cause:** The loss mark of a pair outlived the redelivery of its messages, and turned every answer into node-down.
- **Fix:** A redelivery that covers every possibly lost message clears the mark, and withdraws the pending report from the sender.
- **Cost:** None.
- **Tests:** tests/cases/messages/healed_partition_reports_node_down.py, `SignalScenario.RedeliveryClearsTheLossMark`
