# A second read by the sender removed the read from a message

- **Found by:** An independent model tester.
- **Symptom:** An update was lost if the sender read the cell again between a `let` and the `send` of its variable.
- **Cause:** The send looked for cells whose last read was within the initializer, and the second read had replaced it.
- **Fix:** The reads are listed right after the initializer, and kept in a variable. So a stale read stays stale.
- **Cost:** One allocation per such initializer that reads a shared cell, also if the send is not reached.
- **Test:** The case `lost_update_through_message_after_second_read`, and `tests/scheme/cluster/message_reads_test.scm`.
