# A store of the result of an atomic form lost an update

- **Found by:** An independent model tester.
- **Symptom:** `(let ((new (box-add! b 1))) ... (set-box! b (min new 1000)))` overwrote a concurrent update.
- **Cause:** `box-add!`, `box-swap!` and `box-update!` logged only their write.
- **Fix:** They return the version too, which is logged for the analysis. It is the last read only where the program uses the
  result, and a task does not export it, so a reset after a map of `box-add!` calls is still a plain write.
- **Test:** The case `lost_update_after_atomic_read`, and `tests/scheme/cluster/lost_updates_test.scm`. The case first expected
  100 after an error, which omits the addition that had been applied; it now expects 101 either way, and the bug gives 1.
