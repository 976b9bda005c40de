# A repeated put of a procedure is refused after the upgrade (open)

- **Found by:** A model, as a lead that another confirmed on a store of 0.2.0.
- **Symptom:** `dataset-put!` of a procedure with unchanged source raises a dataset error.
- **Cause:** Procedures are compared by their code, and conflict detection has changed the code of stores and sends.
- **Extent:** Of 20 sample procedures that 0.2.0 serialized, 17 are `equal?` to their recompiled source. The others are a memoized procedure
  and the two large programs of `tests/golden`.
- **Why it stays:** The stored code lacks the checks that detect lost updates, so the two procedures behave differently. A name has one value.
  The put can be right only if the compiler omits those checks again, or if stored bytecode is decompiled and compiled anew.
- **Not attempted:** Comparing the sources, which stored code does not include. Accepting different code would confirm a put whose value was not stored.
- **Test:** The expected failure `upgrade_refuses_repeated_procedure`.
