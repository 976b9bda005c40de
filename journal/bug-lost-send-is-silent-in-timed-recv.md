# The loss of a message was silent if its sender exited untold

- **Found by:** A model tester.
- **Symptom:** A sender on a server waited only with `after`, and exited. Nobody learned that the receiver's node had died.
- **Cause:** Only a client reported such losses, at its exit. A server discarded the marks.
- **Fix:** A server keeps the same record, and reports it to the sender's client or its log once the sender has exited and no backlog is left. The loss often shows after the exit, so the node remembers the clients of its last 8,192 to 16,384 exited senders; an older one is logged.
- **Cost:** A hash insertion per exit of a process that has used the network. After a power loss the report comes only when the backlog expires, after 6 minutes.
- **Tests:** `MessageLoss.LossAtAServerIsLoggedIfItsSenderExitsUntold`, and the case `lost_send_is_silent_in_timed_recv`.
