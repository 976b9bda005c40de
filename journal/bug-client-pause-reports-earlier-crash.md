# A pause of a client reported an earlier crash

- **Found by:** A model tester, in the fix of [losses in a sleep](losses-in-a-client-sleep.md).
- **Symptom:** A stall of 2.2 s raised node-down for a host that had crashed while the client was awake.
- **Cause:** The host stayed in the table, with no record of when it had failed.
- **Fix:** A host that gossip reports as down while the client is awake is exempt until it returns.
- **Tests:** The case `client_pause_reports_earlier_crash`.
