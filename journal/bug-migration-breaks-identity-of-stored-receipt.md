# A migration changed the identity of a large receipt

- **Found by:** A model tester.
- **Symptom:** A process stored one large vector in two cells and migrated in between. The contents were not `eq?`.
- **Cause:** The ids of its [distinct copies](bug-large-private-copies-are-aliased-in-cell.md) did not migrate.
- **Fix:** The state of a migrating process lists the id of each receipt, and the segments that it created.
- **Cost:** The migration of a process that has either traverses its heap once more.
- **Test:** The case `migration_breaks_identity_of_stored_receipt`.
