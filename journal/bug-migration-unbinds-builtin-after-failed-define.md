# Migration unbinds builtin after failed define

- **Found by:** an independent model tester.
- **Symptom:** A failed definition of a built-in's name left it unbound after a migration.
- **Cause:** The replay bound the name without knowing its initial value.
- **Fix:** See bug-migration-breaks-eval-after-shadowing.md: that definition is now replayed.
- **Cost:** None.
- **Tests:** tests/cases/migration/migration_unbinds_builtin_after_failed_define.py
