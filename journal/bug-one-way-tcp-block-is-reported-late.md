# Input delayed the report of a connection that was blocked one way

- **Found by:** A model tester.
- **Symptom:** The report came after 8 s.
- **Cause:** Any TCP packet from the peer restarted the connection's timeout.
- **Fix:** Only a packet with a newer echo does. Requiring a recent echo instead would fail a connection whose queue is long but moving.
- **Tests:** `EndpointTest.InputDoesNotDelayTheReportOfAConnectionThatIsBlockedOneWay`, and the case `one_way_tcp_block_is_reported_late`.
