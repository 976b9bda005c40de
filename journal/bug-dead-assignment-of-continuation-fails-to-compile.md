# A dead assignment of a continuation did not compile

- **Found by:** A model tester.
- **Symptom:** `(call/cc (lambda (k) (when #f (set! k ...)) ...))` gave `unordered_map::at`.
- **Cause:** The continuation became a label although its variable is a cell.
- **Fix:** An assigned continuation stays a procedure.
- **Test:** The case `dead_assignment_of_continuation_fails_to_compile`.
