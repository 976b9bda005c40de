# `recv` waited forever after a sleep of over 5 minutes

- **Found by:** An independent model tester.
- **Symptom:** The servers had killed the client's workers, and nothing told their receiver.
- **Cause:** Only links and monitors reported it.
- **Fix:** A server that has killed a client's processes tells it when it returns. The next wait in a `recv` without `after`
  raises node-down in each process on the client, except an idle REPL.
- **Cost:** A new frame. A server forgets the client after 24 hours.
- **Test:** `ClientTrackerTest.TellsAReturningClientOnlyIfItsProcessesWereKilled`.
