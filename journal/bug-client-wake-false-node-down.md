# Client wake false node down

- **Found by:** an independent model tester.
- **Symptom:** The first operation on the cell of a live server raised node-down after a client woke.
- **Cause:** The request went into an epoch that the server had ended, and only requests to a client were resumable.
- **Fix:** For 30 s after a client wakes, its requests to servers that are not known to have failed are resumable.
- **Cost:** None.
- **Tests:** tests/cases/messages/client_wake_false_node_down.py
- **Not fixed:** a request that was already in transit when the client fell asleep still raises node-down with the outcome `unknown`.
  `client_sleep_fails_cell_request_in_transit` is an expected failure. No fix was attempted.
