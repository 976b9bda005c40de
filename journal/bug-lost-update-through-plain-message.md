# An update was lost if the value came in a plain message

- **Found by:** An independent model tester.
- **Symptom:** One process ran `(send parent (unbox total))`. The parent's store of that value plus 1 overwrote a concurrent update.
- **Cause:** Only replies and results carried reads, so the storing process had none to check.
- **Fix:** The compiler finds the reads that a message's expression makes: itself, in named callees and through `let` variables. The
  message carries those of shared cells, and `recv` imports them. Other sends compile as before.
- **Rejected:** Carrying every read since the previous send, as a reply does. A worker's plain write would then raise because its
  coordinator had displayed the cell.
- **Cost:** A type test per `send` and `recv`. A message with reads is not batched. A computed store by its receiver now raises if the
  cell was written since; `box-swap!` overwrites.
- **Captures and limits:** See bug-lost-update-through-captured-value.md.
- **Test:** The case `lost_update_through_plain_message`, and `tests/scheme/cluster/message_reads_test.scm`.
