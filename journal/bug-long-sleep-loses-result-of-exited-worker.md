# A sleep of over 6 minutes lost a result silently

- **Found by:** A model tester.
- **Symptom:** A worker sent its result and exited during the sleep. The client's `recv` never returned.
- **Cause:** The backlog expires after 6 minutes, and notices were dropped for a client that had been unreachable for 5.
- **Fix:** A notice for a client lasts for 24 hours. See [the design](losses-in-a-client-sleep.md).
- **Tests:** `MessageLoss.SleepingClientGetsEachMessageOrAReport`, and the case `long_sleep_loses_result_of_exited_worker`.
