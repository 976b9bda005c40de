# A task raises late when every server is paused

- **Found by:** A model tester.
- **Symptom:** `async` and `with-dataset` on a client raised node-down after 8 s instead of 5.
- **Cause:** After each failure timeout, the task was placed on a server that the client had not probed yet.
- **Fix:** If an attempt times out and no server has answered since the start of its map, the client probes every server, and fails the map if none
  answers in 0.6 s. A map that has had an answer keeps its reruns, so a short outage of the client does not fail it sooner.
- **Cost:** One probe per server. A map that starts in an outage of over 4 s no longer succeeds by trying servers until the outage ends.
- **Tests:** `tests/cases/tasks/late_error_when_every_server_is_paused.py`, `TaskOutcomes.NewTaskFailsWithinFiveSecondsIfEveryServerIsPaused`.
