# `set!` of the name of a named `let` crashed the compiler

- **Found by:** A model tester.
- **Symptom:** `(let fibonacci (...) (set! fibonacci ...) ...)` ended the node.
- **Cause:** The name was always bound as a procedure that is never assigned.
- **Fix:** An assigned name is bound as by `letrec`.
- **Test:** The case `assignment_of_named_let_crashes_compiler`.
