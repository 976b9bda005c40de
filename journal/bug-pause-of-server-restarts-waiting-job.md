# A pause of a server restarted an idempotent job that was only waiting

- **Found by:** a model tester.
- **Symptom:** The job lost the messages that it had received, although its worker had survived.
- **Cause:** The [stall check after an effect](bug-idempotent-job-waits-for-worker-of-crashed-node.md) continued after the node had returned.
- **Fix:** It applies only while such a node is unreachable.
- **Test:** `pause_of_server_restarts_waiting_job`
