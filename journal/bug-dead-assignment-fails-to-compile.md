# A procedure with a dead `set!` did not compile

- **Found by:** a model developer, in the log of a fuzzer that skipped each program on which its oracle failed.
- **Symptom:** `error: unordered_map::at`, for a local procedure that is assigned only under `(when #f ...)` or in an unused lambda.
- **Cause:** With the `set!` removed, the variable had only tail calls and became a label. It was still marked as assigned, so it also got a cell, whose initializer refers to the label as a value.
- **Fix:** An assigned variable never becomes a label.
- **Test:** `tests/cases/language/dead_assignment_of_procedure_fails_to_compile.scm`
