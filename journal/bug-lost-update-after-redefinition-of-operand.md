# A store is not checked if its operand's callee is defined later

- **Found by:** A model tester.
- **Symptom:** At the REPL, `(set! balance (+ balance (compute-interest)))` stayed an atomic `+` after a later definition of `compute-interest` that reads `balance`. Ten doublings gave 11.
- **Cause:** `exclude_dependent_updates` decides when the caller is compiled. A changed summary recompiled only the forms that store a literal.
- **Fix:** `RedefinitionTracker` records those decisions for each form, and recompiles a form that reaches the definition if the new summaries make one of its updates a checked store.
- **Cost:** The search runs twice for a form with a store, and again when a procedure that it reaches changes. The heap is searched only if a decision has changed. A chain of 300 procedures that each update a counter, entered callers first, takes 3.0 s instead of 0.4 s, and that time is cubic in the length. With 1,000, it takes 82 s instead of 10 s if each operand calls the next procedure, and 14 s if none does. The earlier time was cubic too. A cache of the merged summaries would reduce it, but was not attempted.
- **Test:** `lost_update_after_redefinition_of_operand`.
