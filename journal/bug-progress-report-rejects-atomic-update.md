# Printing progress makes an atomic update raise

- **Found by:** A model tester.
- **Symptom:** `(set! results (cons (price-trade id) results))` raised "an update would be lost" if `price-trade` printed `(length results)` to a log port, through a `let` variable, or by `for-each`. It worked in 2491d04.
- **Cause:** The search for an operand's reads omitted only direct output calls with the default or the error port, and never a `let` initializer.
- **Fix:** Output to any port or file, also by an output procedure that is a value, is no effect, unless the searched code takes the content of a string port. An initializer is omitted if only omitted statements use its variable.
- **Cost:** A content that an operand or a message writes to a file and reads back is no longer followed.
- **Regression:** An operand that took the text of a string port through an alias or a closure lost updates; see [its fix](bug-lost-update-through-string-port-alias.md).
- **Not changed:** A statement that also mutates data or sleeps still counts, and so does the lookup in a shared cache that guards its own `cons`.
- **Tests:** `progress_report_rejects_atomic_update`, `progress_output_variants`.
