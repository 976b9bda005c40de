# A drain discarded buffered console output

- **Found by:** An independent model tester.
- **Symptom:** Lines that a node had buffered for a sleeping client were lost when it was drained and stopped.
- **Cause:** The drain did not count the backlog. The writer's new node could also overtake it, and the port then
  ignored the earlier lines as repetitions.
- **Fix:** The drain lists the backlog, and a snapshot carries the writer's position in it, for which the destination
  waits.
- **Cost:** A drain fails while a client with buffered output sleeps, for at most 5 minutes.
- **Test:** `tests/cases/output/drain_discards_output_of_sleeping_client.py`.
