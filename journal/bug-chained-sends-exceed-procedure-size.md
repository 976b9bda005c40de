# A long chain of sent variables did not compile

- **Found by:** A model tester, and a review of [the first fix](bug-accumulator-with-setter-causes-false-conflict.md).
- **Symptom:** A procedure with 1,000 dependent variables was too large if it gave each to `send`, a task or a sender. The first fix also lost an
  update whose read was over 32 variables away.
- **Cause:** Each send listed the reads of all earlier variables, and the limit of 32 applied only to senders, but in every procedure.
- **Fix:** All sends of a procedure share a budget of 8,192 variables. Each later one follows 4, with smaller code.
- **Cost:** Beyond the budget, a more distant read is not checked.
- **Failed attempts:** The budget alone left 1,000 calls of a sender too large.
- **Second fix:** The verifier limits registers times instructions, and each such variable took four registers, so 1,200 calls with three arguments failed
  (`long_sender_chain_exceeds_procedure_size`). In a procedure with over 1,024 sent operands, each now carries all reads since the entry, which takes one
  register in total. A receiver's computed store may then raise for a read that its message does not depend on.
- **Test:** The cases `many_sender_calls_exceed_procedure_size`, `chained_sends_exceed_procedure_size` and `lost_update_through_long_variable_chain`.
