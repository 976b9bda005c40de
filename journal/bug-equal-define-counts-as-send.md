# An equal `define` counted as a send

- **Found by:** A model tester.
- **Symptom:** After a constant that a shared cell used was defined again with the same value, `set!` raised, and each further repetition took a major collection.
- **Cause:** The flag that a binding has been sent also recorded that the owner's data still had a read-only copy of it.
- **Fix:** A separate slot records that. Only another value, or the first `set!`, detaches the data.
- **Cost:** One word per binding.
- **Tests:** The cases `equal_define_blocks_assignment` and `equal_definitions_repeat_major_collections`, and `tests/scheme/cluster/bound_copies_test.scm`.
