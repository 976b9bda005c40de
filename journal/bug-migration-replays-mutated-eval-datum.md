# A migration replayed a modified `eval` datum

- **Found by:** An independent model tester.
- **Symptom:** A macro changed its meaning when its process migrated.
- **Cause:** The replay log kept the caller's list, which the caller had modified since.
- **Fix:** The log keeps deep copies of the datum, the path and the import sets.
- **Cost:** One copy per `eval` that defines syntax or imports.
- **Test:** `tests/cases/migration/migration_replays_mutated_eval_datum.py`.
