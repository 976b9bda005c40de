# A migration to a crashed client blocked drains forever

- **Found by:** A model tester.
- **Symptom:** Each drain listed a migration that the client had not confirmed.
- **Cause:** A decision was delegated only if gossip had its destination as down, which it never has for a client.
- **Fix:** It is also delegated if the destination is unreachable, and is dropped once that has ended or has been silent for 24 hours.
- **Tests:** `EndedNode.MigrationToACrashedClientDoesNotBlockADrain`, and the case `migration_to_crashed_client_blocks_drain`.
