# A redefinition missed a procedure whose code had been freed

- **Found by:** A model tester.
- **Symptom:** A task stored a lambda in a remote box. After 3 MB of other input and a `define`, the REPL read the old value with no error.
- **Cause:** `RedefinitionTracker` had discarded the form, so its code was freed. The copy that came back had no `CodeLinkage`, and counted as another process's.
- **Fix:** The tracker keeps the hash of each sent lambda that it discards. Such code is checked by the names of its variables, as after a migration.
- **Cost:** About 64 bytes for each distinct one.
- **Test:** `redefinition_misses_procedure_of_freed_code`.
- **Still open:** `redefinition_misses_freed_code_of_eval`, which fails with this fix too. The tracker does not keep the expressions of `eval`, because their literals may be large.
- **Failed attempt:** The hashes and binding indexes of such lambdas were recorded at their first send, for the latest 16,384, and a copy that returned got that linkage. The case passed.
  A model tester then showed a new wrong answer after a migration, a lasting false error for another client's identical lambda, and 110 MB that 16 processes were not charged for.
  It was undone. `migrated_process_misses_define_of_identical_lambda` and `freed_eval_blocks_other_clients_procedure` guard against the first two.
