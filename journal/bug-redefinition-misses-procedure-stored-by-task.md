# A redefinition misses a procedure that a task stored in a cell

- **Found by:** A model tester of [an earlier fix](bug-redefinition-misses-shared-cell.md).
- **Symptom:** After a task had built a pricer in a shared variable, a `define` at the REPL gave the old result with no error.
- **Cause:** Only a store by the defining process marks the binding. The task's closure has the definitions of its send, as every sent closure does.
- **Fix:** None yet. Marking every binding that was ever sent would detect it, but then each later send of an ordinary session searches its message for cells.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/values/redefinition_misses_procedure_stored_by_task.py`, an expected failure.
