# A migration unbound an import after a failed `eval`

- **Found by:** A model tester gave the lead. A model developer reproduced it by comparing random sequences of `eval` with and without a migration.
- **Symptom:** A `begin` raised for an unbound name, and a later one imported that name. After a migration, the imports were unbound or had other values.
- **Cause:** The replay of the compilations treated each name that had been used as defined. The import then took another path, and its variables got other indexes.
- **Fix:** A binding records the compilation that first defined it, and a replay binds only the names of earlier ones.
- **Cost:** One word per binding and per logged compilation.
- **Test:** The case `failed_eval_unbinds_import_after_migration`.
