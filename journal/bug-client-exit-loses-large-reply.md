# Client exit loses large reply

- **Found by:** an independent model tester.
- **Symptom:** The caller got node-down if a large `reply` was the last action of a program.
- **Cause:** The exit waited only for held messages, not for replies.
- **Fix:** See bug-client-exit-loses-message-to-migrated-process.md.
- **Cost:** As there.
- **Tests:** tests/cases/messages/client_exit_loses_large_reply.py
