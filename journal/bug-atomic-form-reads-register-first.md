# An atomic form read its variable first if that needed no cell

- **Found by:** An independent model tester's compiler fuzzer, on new seeds.
- **Symptom:** `(let ((x 1)) (set! x (+ x (begin (set! x 0) 0))) x)` gave 1, but 0 if a closure captured `x`. The manual says that
  the variable is read last.
- **Cause:** For a variable in a register, the operation was compiled from left to right.
- **Fix:** If an operand assigns the variable, the operands are evaluated first.
- **Test:** `tests/scheme/language/random_programs_test.scm`.
