# A redefinition missed a procedure that a task stored in a cell

- **Found by:** A model tester.
- **Symptom:** After a task had built a pricer in a shared variable, a `define` at the REPL gave the old result with no error. A read of a remote box,
  or after a migration, also returned outdated procedures.
- **Cause:** Only a store by the defining process marked the binding. The check also relied on the age of a segment and on the linkage of its code,
  which a transfer loses.
- **Fix:** A process that has shared a cell records each redefinition of a sent variable, and checks its own cells against that. A younger copy is
  recognized by the hashes of the last 64 replaced values, and migrated code by the names of its variables.
- **Cost:** After such a definition, each send traverses the private part of its value once more. A task that would only overwrite the outdated
  content cannot be sent the cell until the owner has stored another value.
- **Failed attempts:** None. Checking every cell was rejected: a stateful closure that a task returns must keep its definitions.
- **Later fixes:** [Boxes on other nodes](bug-redefinition-misses-remote-box.md), and [other references](bug-redefinition-misses-reference-to-content.md).
- **Test:** `tests/cases/values/redefinition_misses_procedure_stored_by_task.py`, and `tests/scheme/cluster/outdated_procedures_test.scm`.
