# A repeated put of a procedure is refused after the upgrade (open)

- **Found by:** A model, as a lead that another confirmed on a store of 0.2.0.
- **Symptom:** `dataset-put!` of a procedure with unchanged source raises a dataset error.
- **Cause:** Procedures are compared by their code, and conflict detection has changed the code of stores and sends.
- **Extent:** Of 20 sample procedures that 0.2.0 serialized, 17 are `equal?` to their recompiled source. The others are a memoized procedure
  and the two large programs of `tests/golden`.
- **Why it stays:** The stored code lacks the checks that detect lost updates, so the two procedures behave differently. A name has one value.
  The put can be right only if the compiler omits those checks again, or if stored bytecode is decompiled and compiled anew.
- **Failed attempt 1:** Stored code has no source, so after a conflict `dataset-put!` fetched the stored closure and compared what the checks leave alone: names, arities, lines,
  global names and constants, with nested lambdas. It accepted the put if the new code had all of the stored ones. The case's put was accepted. So was a put of
  `(lambda (a b) (- b a))` over `(lambda (a b) (- a b))`, both from `eval`, after which the dataset still computed `a - b`. That confirms a value that was not stored, so it was undone.
- **Failed attempt 2:** The linker optimized programs with `CodeOrigin::kLibrary`, which omits the new checks. The case passed, so they are its only difference.
  `lost_update_after_redefinition_of_operand` then gave 11 for 1024, so it was undone.
- **Not coded:** Compiling each form both ways, and comparing the unchecked code after a conflict. It would double the compilations, and a put by a task or a job
  would need the second code in the wire and stored formats.
- **Test:** The expected failure `upgrade_refuses_repeated_procedure`.
