# A send raised for a variable in a branch that was not evaluated

- **Found by:** An independent model tester.
- **Symptom:** `(send pid (if started? (unbox progress) 0))` raised an unbound-variable error before `progress` was
  defined.
- **Cause:** The fix for lost updates through messages loaded each cell that the message names, with an instruction that
  raises.
- **Fix:** `%peek-global` reads the slot from the environment of a closure instead, which needs no new instruction.
- **Cost:** One call of a built-in per top-level cell in a message.
- **Test:** The case `send_loads_unevaluated_variable`.
