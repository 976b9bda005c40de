# A server used old definitions for a procedure in a weak table

- **Found by:** A model tester.
- **Symptom:** The client and its tasks got the new price, and a server that was sent the table got the old one.
- **Cause:** A lookup did not apply the views of the message. Also, the summary of a segment did not count weak tables, so a table inside a frozen or captured value carried no definitions.
- **Fix:** A lookup applies them, and one predicate says what a shared container is.
- **Test:** The case `redefinition_misses_message_with_weak_table`, and `tests/integration/test_rebinding.py`.
