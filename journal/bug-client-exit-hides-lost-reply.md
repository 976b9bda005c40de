# Client exit hides lost reply

- **Found by:** an independent model tester.
- **Symptom:** A program replied to a daemon during an outage of 6 s and ended with status 0. The reply never arrived.
- **Cause:** Only messages get loss marks. A lost reply is parked as node-down for its caller, and the exit did not look at parked
  signals.
- **Fix:** A client records each reply that it parks, and reports it at exit. It omits a caller whose node has exited, one that it
  spawned and that ends with it, and a call that its own sleep had already failed.
- **Cost:** The acknowledgement of a `send/ack` is a reply too, so its loss is also reported.
- **Tests:** `tests/cases/messages/client_exit_hides_lost_reply.py`, `tests/integration/test_client_exit.py`
