# A call just after a client's wake raised node-down

- **Found by:** A model tester.
- **Symptom:** `call` and `send/ack` failed for a healthy server, although `send` and `unbox` waited for the network.
- **Cause:** Only plain messages and spawns were deferred. A request cannot be sent again, and the server had ended its epoch.
- **Fix:** `WakeBarrier` makes the caller wait, before it sends, until that channel is confirmed, or for 3 s after any server has answered.
- **Cost:** One round trip for the first call to each server after a wake. An outbox cannot make a caller wait. Taking the node's lock for every call of a client cost 30% more CPU in 300,000 calls from 200 processes, so a call uses the outbox for 250 ms after one that found no recent wake.
- **Tests:** `WokenClient.CallWaitsForTheNetwork`, and the case `call_after_client_wake_raises_node_down`.
