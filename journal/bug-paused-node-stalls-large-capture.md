# A paused machine stalled a map with a large capture

- **Found by:** An independent model tester.
- **Symptom:** A map that captures a new value of 4 MB took 3.6 s instead of 0.08 s, if the client's entry was paused.
- **Cause:** A node began to probe the next hop only once it had sent an attempt, and these attempts waited for their segment.
- **Fix:** It also begins if the next hop has answered nothing 200 ms after such a wait started. The attempts are then hedged.
- **Failed attempt:** An early fallback from a silent source of chunks to the sender changed nothing, because the paused node was the recipient.
- **Cost:** A heartbeat and a timer per wait.
- **Limits:** A node that pauses in the middle of the transfer is still left only at the failure timeout.
- **Test:** `tests/cases/values/paused_node_stalls_large_capture.py`.
