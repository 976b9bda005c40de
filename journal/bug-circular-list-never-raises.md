# List procedures never return on a circular list

- **Found by:** An independent model tester.
- **Symptom:** `take-right`, `fold` and `member` with a comparison ran until they were killed.
- **Cause:** The loops in `lib/` have no test for a cycle.
- **Fix:** `take-right` tests the list first; the case `take_right_of_circular_list` shows it. Open, with an expected
  failure, for the procedures that call an argument. A test in `fold` passed the case, but moved the instructions that
  stored continuations refer to, so those of version 0.2.0 no longer opened. It was undone.
  A second attempt gave `member` a loop of its own that tests for a cycle after a million elements. It broke them too, because
  `find-tail` is inlined into the clause that their frames name. Old and new files have the same version, so the reader
  cannot map that name to a retained copy of the old code.
  A third attempt made the compiler test the list before each direct call of `fold`, which leaves `lib/` unchanged. It raised, but a
  repeated sum of 100,000 elements took 25 times as long, and a `fold` that escapes early 2,400 times.
  A fourth attempt changed no bytecode: polls sampled these loops, followed one on a circular list for a whole cycle, and then replaced its list
  with a symbol. It passed the case, but also raised for three programs that work: repeated successful `member` calls on a ring, a `fold` that escapes,
  and a `fold` of a ring with a finite list. It was undone.
- **Cost:** `take-right` traverses the list twice.
- **Test:** `tests/cases/language/circular_list_never_raises.scm`.
