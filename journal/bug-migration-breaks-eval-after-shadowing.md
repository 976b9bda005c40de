# Migration breaks eval after shadowing

- **Found by:** an independent model tester.
- **Symptom:** After `(define count 0)`, a `load` and a migration, every `eval` raised.
- **Cause:** Plain definitions were not replayed, so a logged form saw the built-in `count`.
- **Fix:** A definition that replaces a built-in is logged. Other names are bound before the first logged form that followed them.
- **Cost:** One log entry per such name.
- **Tests:** tests/cases/migration/migration_breaks_eval_after_shadowing.py
