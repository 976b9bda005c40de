# A repeated put of a procedure is refused after the upgrade (open)

- **Found by:** A model, as a lead that another confirmed on a store of 0.2.0.
- **Symptom:** `dataset-put!` of a procedure with unchanged source raises a dataset error.
- **Cause:** Procedures are compared by their code, and conflict detection has changed the code of stores and sends.
- **Not attempted:** Comparing the sources, which stored code does not include. Accepting different code would confirm a put whose value was not stored.
- **Test:** The expected failure `upgrade_refuses_repeated_procedure`.
