# A `recv` imported the reads of the messages that it skipped

- **Found by:** A model tester.
- **Symptom:** The read of a later message hid the stale read of the accepted one. A message that was never accepted made a plain write raise.
- **Cause:** Reads were imported when a message was unwrapped for its first pattern.
- **Fix:** A process-local table keeps them by mailbox entry until the entry is removed.
- **Cost:** A search of the process-local keys per selective `recv`, and a table entry per message with reads.
- **Test:** The cases `selective_recv_loses_update` and `skipped_message_causes_false_conflict`, and `tests/scheme/cluster/message_reads_test.scm`.
