# A silent node kept the cells of every exited client for 5 minutes

- **Found by:** A model tester.
- **Symptom:** After an ephemeral machine was switched off, a box that a finished script had held blocked a drain.
- **Cause:** The home waits for each silent node, to which the exited holder may have passed the reference.
- **Fix:** An exiting client releases each proxy that it has no outstanding grant for. Ignoring the nodes that were silent before the client started would be wrong, since the client may reach them. A release just before the announcement of the exit failed 1 of 20 runs, as the news of the exit can overtake it. A client with no other process therefore releases first, and waits for the acknowledgement.
- **Cost:** One more round trip at the exit of a client that has proxies. The cells of a client that is killed still wait for silent nodes, for up to 5 minutes.
- **Tests:** The case `exited_client_blocks_drain_after_pool_is_switched_off`.
