# `freeze` of a large value made later task results read-only

- **Found by:** A model developer, with a differential fuzzer of sends. Version 0.2.0 has it.
- **Symptom:** After `(freeze rows)`, a task that returned the unfrozen `rows` gave a read-only, shared value instead of a mutable copy.
- **Cause:** A large segment with literals is sent as its closed form, whose first instance takes the kind of its first use. A capture kept any
  instance that was already read-only, also a frozen one.
- **Fix:** It takes an instance of its own kind in place of a frozen one.
- **Cost:** One more copy of such a value on that node.
- **Test:** The case `freeze_makes_later_results_read_only`.
