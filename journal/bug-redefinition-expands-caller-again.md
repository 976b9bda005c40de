# Redefining a procedure expanded its callers with later macros

- **Found by:** An independent model tester.
- **Symptom:** At the REPL, a caller's result changed, or a valid `define` failed, after a macro and then a callee were
  redefined.
- **Cause:** A caller that stores a literal is compiled again when a callee's summary changes, and its source was
  expanded again for that.
- **Fix:** The tracker keeps a copy of the expansion, and compiles that.
- **Cost:** One more copy of the expression tree of each top-level definition.
- **Test:** The case `redefinition_expands_caller_again` in `tests/cases`.
