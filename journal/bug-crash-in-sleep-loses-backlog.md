# A crash during a client's sleep lost messages silently

- **Found by:** a model developer, from the protocol.
- **Symptom:** A client's `recv` waited forever if a worker had sent to it during its sleep and the worker's node had then
  crashed.
- **Cause:** Only that node knew of the messages. An earlier fix raised in every process of the client, which ended unrelated
  ones, and was removed.
- **Fix:** The node keeps a notice per target on another server, which delivers it if the client returns and the node is down.
  Only the targets raise.
- **Cost:** One request per target and sleep. A crash in the 3.5 s before the node notices the sleep is still reported only by
  links and monitors, like one with a message in transit.
- **Tests:** `test_recv_raises_if_the_sending_node_crashes_in_a_sleep` in `tests/integration/test_client_sleep.py`, and the
  `ClientIs*Backlog*` tests of `Redelivery`
