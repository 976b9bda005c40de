# After its caller's sleep, a task waited 30 s for a crashed client

- **Found by:** the simulator, as a task that did not end in 15 s. Seed 685321 replays at a1f25c63.
- **Cause:** For 30 s after a wake, a client resumes its attempts on an unreachable executor that membership lists as live. Gossip corrects that for a server,
  but not for another client.
- **Fix:** For an executor that is a client, that period ends 7 s after the wake, or after the caller last reached no server.
- **Cost:** Such a task raises node-down if only its executor is unreachable for longer, as it does without a sleep.
- **Tests:** `ATaskOnACrashedClientFailsSoonAfterASleep` and `ATaskOnAnotherClientSurvivesALateReturnOfTheNetwork`
