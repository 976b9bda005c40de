# The compiler dropped the statements after a call of a parameter

- **Found by:** An independent model tester.
- **Symptom:** A local procedure that was passed to `call/cc`, and also called directly, skipped its last statements.
- **Cause:** Its parameter counted as a continuation in every call, and code after an exit was moved into the other branch.
- **Fix:** If the receiver has another use, the remaining statements also follow the call.
- **Test:** The case `call_cc_receiver_called_directly`, and `tests/scheme/language/random_programs_test.scm`.
