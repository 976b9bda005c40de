# A redefinition missed a procedure whose code had been freed

- **Found by:** A model tester.
- **Symptom:** A task stored a lambda in a remote box. After 3 MB of other input and a `define`, the REPL read the old value with no error.
- **Cause:** `RedefinitionTracker` had discarded the form, so its code was freed. The copy that came back had no `CodeLinkage`, and counted as another process's.
- **Fix:** The tracker keeps the hash of each sent lambda that it discards. Such code is checked by the names of its variables, as after a migration.
- **Cost:** About 64 bytes for each distinct one.
- **Test:** `redefinition_misses_procedure_of_freed_code`.
- **Later fix:** The tracker does not keep the expressions of `eval`, because their literals may be large. Their hashes and binding indexes are now recorded when the code
  is first sent, and a copy that returns gets that linkage, so it is checked as if the code had not been freed. An entry takes about 160 bytes.
  The test is `redefinition_misses_freed_code_of_eval`. The [false error for another client's identical lambda](bug-freed-code-blocks-other-clients-procedure.md)
  used to end when the code from `eval` was freed, and now persists.
- **Still open:** `redefinition_misses_freed_code_of_many_evals`. A process keeps the latest 16,384 entries, so that a service that evaluates formulas does not grow without bound.
