# A local validator crashed the compiler

- **Found by:** An independent model tester.
- **Symptom:** An 8-line program ended with SIGSEGV.
- **Cause:** The validator's parameter led to the arguments of all its calls, so the marker after the first call named a variable
  that was not in scope yet.
- **Fix:** A marker names only variables in scope.
- **Test:** The case `local_validator_crashes_compiler`, and `tests/scheme/language/random_programs_test.scm`.
