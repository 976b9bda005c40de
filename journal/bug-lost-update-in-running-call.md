# A running call kept an atomic form after its callee was redefined

- **Found by:** A model tester.
- **Symptom:** `(set-box! total (+ (unbox total) (get-amount)))` added an outdated content, after the same call had redefined `get-amount` to return one.
- **Cause:** Only closures were replaced, and a frame keeps its code.
- **Fix and cost:** See [lost-update-first-send.md](lost-update-first-send.md).
- **Test:** The case `lost_update_in_code_that_is_not_recompiled`, and `test_running_update_follows_redefinitions_of_its_operand`.
