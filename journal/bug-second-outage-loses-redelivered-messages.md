# A second outage lost the messages that were being sent again

- **Found by:** A model tester.
- **Symptom:** Only the first of three messages arrived, and nobody was told.
- **Cause:** A redelivery removes the backlog but keeps the sender's loss mark. A mark without a backlog meant that the messages follow a gap, so they were discarded.
- **Fix:** A mark whose backlog has been sent again stands for no gap, so those messages form a new backlog.
- **Tests:** `MessageLoss.RepeatedOutagesLoseNoMessageOfASenderThatNeverAsks`, and the case `second_outage_loses_redelivered_messages`.
