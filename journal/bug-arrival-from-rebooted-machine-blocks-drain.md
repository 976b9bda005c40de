# A migration from a machine that lost power blocked drains forever

- **Found by:** A model tester.
- **Symptom:** Each drain listed an arriving process from a node that had long been restarted.
- **Cause:** The snapshot waited for the source's exit, which nothing reports after a power loss.
- **Fix:** `Membership::has_ended` also covers a node that is down and replaced. Drains, the expiry of snapshots and decisions use it.
- **Tests:** `EndedNode.ArrivalFromARestartedServerDoesNotBlockADrain`, and the case `arrival_from_rebooted_machine_blocks_drain`.
