# A crash just after a send to a sleeping client was silent

- **Found by:** A model tester.
- **Symptom:** The client's `recv` never returned.
- **Cause:** The server copies its notice only at the end of the epoch, 3.5 s after the send.
- **Fix:** The client checks its hosts when it wakes. See [the design](losses-in-a-client-sleep.md).
- **Tests:** `MessageLoss.SleepingClientGetsEachMessageOrAReport`, and the case `sleeping_client_misses_loss_at_crashed_sender`.
