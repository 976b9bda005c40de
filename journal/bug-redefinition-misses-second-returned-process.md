# A redefinition missed a process that had migrated and returned

- **Found by:** A model tester of [an earlier fix](bug-redefinition-after-migration-misses-loaded-procedure.md).
- **Symptom:** Of two processes that had loaded one file on one node, the second kept the old meaning of a name.
- **Cause:** Arriving code becomes the node's oldest code with its hash. The closure got the first process's copy, and the form's code kept its own.
- **Fix:** After a migration, the closures of that oldest copy are replaced too.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/migration/redefinition_misses_second_returned_process.py`.
