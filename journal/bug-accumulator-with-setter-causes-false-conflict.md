# Arguments and replies carried too many reads

- **Found by:** A model tester of the fixes for [arguments](bug-lost-update-through-argument.md) and [replies](bug-lost-update-through-map-element.md).
- **Symptom:** `(set-total! (+ (get-total) amount))` raised if `amount` depended on an older read. A procedure with 150 calls of a sender was too large
  to compile. Each reply from a snapshot of 4,000 boxes took 1 ms.
- **Cause:** Forwarded reads were always checked, each cell was loaded once per initializer, and each reply repeated every read.
- **Fix:** Only the innermost argument that has read the cell is checked, each cell is loaded once, and a reply repeats no source of more than 64 reads.
- **Cost:** Of several forwarded parameters that have read one cell, only the first is checked.
  The size of the code took [another fix](bug-chained-sends-exceed-procedure-size.md).
- **Test:** The cases `accumulator_with_setter_causes_false_conflict`, `many_sender_calls_exceed_procedure_size` and `reply_repeats_reads_of_snapshot`.
