# An update stays a checked store after its callee is restored

- **Found by:** A model tester of [an earlier fix](bug-lost-update-after-failed-load.md), which caused it.
- **Symptom:** At the REPL, an operand's callee was redefined to depend on the cell, and then restored. Concurrent updates raised until their procedure was defined again.
- **Cause:** `FormSource::needs_new_check` ignores a change from a checked store to an atomic update.
- **Still open:** The earlier fix stays, because applying that change at compile time lost updates with no error. It would have to be applied once the definition
  has run, which was not attempted.
- **Test:** `reverted_operand_keeps_checked_store`, an expected failure.
