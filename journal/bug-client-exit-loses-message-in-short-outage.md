# Client exit loses message in short outage

- **Found by:** an independent model tester.
- **Symptom:** A program that ended during an outage of 2 s lost its last message, with status 0.
- **Cause:** The exit waited 1 s for acknowledgements and ignored the timeout.
- **Fix:** See bug-client-exit-loses-message-to-migrated-process.md.
- **Cost:** As there.
- **Tests:** tests/cases/messages/client_exit_loses_message_in_short_outage.py
