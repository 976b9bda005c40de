# A search loop that ends in an atomic `min` raised

- **Found by:** A model tester. It was a regression of 8c0a2424, and was never released.
- **Symptom:** Tasks stepped a loop variable from the shared bound, and finished with `(set! best (min best bound))`. The map raised "would be lost", though every interleaving is correct.
- **Cause:** An operand of `min` or `max` that applied `+`, `-` or `*` to the content, through a loop variable or a setter's parameter, made the store a checked one.
- **Fix:** The rule is undone. A loop that allocates an identifier and one that tightens a bound have the same shape, so no narrower rule separates them.
- **Cost:** The paths `argument-of-atomic-form` and `loop-variable-in-atomic-form` of `lost_update_through_untracked_paths` are open again.
- **Test:** `monotonic_bound_in_loop_raises`.
