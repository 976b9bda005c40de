# A loop over a list that was computed from a cell rejects a literal store (open)

- **Found by:** A model tester. 0.2.0 does not have the bug.
- **Symptom:** `(for-each reset! (parallel-map add! (iota count)))`, where `reset!` is `(set! count 0)`, raises "an update would be lost", although the
  source has no test and the map has ended.
- **Cause (inferred, not traced):** The inlined end test of `for-each` depends on the read behind its list, so `checked_stores.cpp` treats it as a test
  of the cell around the call.
- **Attempts:** None was coded: the bug was found too late before the release.
- **Test:** `loop_over_derived_list_rejects_literal_store`, an expected failure.
