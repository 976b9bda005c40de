# A crash in a sleep lost the message of an exited sender silently

- **Found by:** A model tester.
- **Symptom:** The client's `recv` never returned.
- **Cause:** A notice went to the backup only if the sender's client could be looked up, which needs a live sender.
- **Fix:** Every backlog for a client has a backup, and the client checks its hosts. See [the design](losses-in-a-client-sleep.md).
- **Tests:** `MessageLoss.SleepingClientGetsEachMessageOrAReport`, and the case `sleeping_client_misses_loss_of_exited_sender`.
