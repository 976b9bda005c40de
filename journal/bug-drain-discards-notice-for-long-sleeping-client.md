# A drain forgot that a sleeping client's work was killed

- **Found by:** A model tester.
- **Symptom:** After a sleep of over 5 minutes and a restart of the worker's node, `recv` never returned.
- **Cause:** Only the server that had killed the processes knew it.
- **Fix:** The client reports a host that has ended during so long an absence, also if it was drained. See [the design](losses-in-a-client-sleep.md).
- **Tests:** `MessageLoss.SleepingClientGetsEachMessageOrAReport`, and the case `drain_discards_notice_for_long_sleeping_client`.
