# An assertion in an operand disabled an atomic form

- **Found by:** A tester, which is a model.
- **Symptom:** `(set! total (+ total (f i)))` raised if `f` asserted on `total`, and `cons` accumulation took quadratic time.
- **Cause:** A regression: each read in a statement with an effect counted as a dependence of the operand.
- **Fix:** `ReadFilter::kWithoutReports` omits statements that only raise or send, unless the operand may handle an exception or take a message.
- **Cost:** One more summary per definition. A read in a statement with another effect, such as a mutation, still counts.
- **Tests:** `assert_in_operand_disables_atomic_add`, `unexecuted_read_makes_cons_quadratic`, `dependent_stores_test.scm`.
