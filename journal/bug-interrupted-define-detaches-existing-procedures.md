# Ctrl-C during a `define` or an `import` leaves the REPL half updated

- **Found by:** A model tester.
- **Symptom:** With a large heap, after Ctrl-C during `(define (square x) 25)`, existing procedures kept the built-in, even if the form was repeated. After Ctrl-C during an `import`, the REPL had the new macros with the old variables.
- **Cause:** The names got their new meanings before two searches of the heap: one in the linker, and one in `%replace-closures!`. A kill dropped the replacement, and a later definition saw no replaced name.
- **Fix:** The linker commits the names and the tracked sources last, so an interrupted compilation changes neither. The replacements of a finished compilation stay in the process until they are applied, and the next evaluation applies them first. `%replace-closures!` cannot be cancelled between its stores.
- **Cost:** Ctrl-C waits for a replacement that has begun, which is one traversal of the heap.
- **Tests:** `interrupted_define_detaches_existing_procedures`.
