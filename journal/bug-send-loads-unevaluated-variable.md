# Send loads unevaluated variable

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: A variable in a branch that is not evaluated need not be defined yet, also inside a message.
  The control binds the message in another procedure.
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/cells/send_loads_unevaluated_variable.scm`, an expected failure.
