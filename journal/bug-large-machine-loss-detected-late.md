# The loss of a machine with most of the nodes took a minute to detect

- **Found by:** an independent model tester.
- **Symptom:** Its nodes stayed in `(nodes)`, and their jobs did not start again.
- **Cause:** A server suspects only its four ring neighbors, so each survivor found four per timeout.
- **Fix:** When a server of such a machine is suspect, the first server of each other machine probes all of
  them.
- **Cost:** One probe per server of that machine, at most every 3.5 s.
- **Test:** `tests/cases/catalog/large_machine_loss_detected_late.py`
