# Updates were lost on paths that the compiler does not follow

- **Found by:** The limits of the manual listed it, and an independent model tester reproduced it.
- **Symptom:** `(set-total! (+ (get-total) 1))` overwrote a concurrent update with no error. So did a value that passed through a
  top-level variable, a parameter object or a promise.
- **Cause:** A store was a plain write unless the analysis found its dependence on a read.
- **Fix:** A store of a computed value is checked against the process's last read of the cell. The compiler marks stores of
  literals, which are exempt. A read of an unshared cell sets a flag in its header, so that it counts once the cell is shared.
  Code in `lib/` is compiled as before, because stored continuations refer to its instructions.
- **Cost:** A computed store after a stale read raises even if it does not depend on that read. Each read of an assigned variable
  or box stores one byte.
- **Failed attempts:** The dynamic rule alone lets a second read hide a stale one, so the analysis stays. Checking the oldest read
  rejects `(display (get)) (run-map) (put! (* 2 (get)))`.
- **Test:** The case `known_lost_update_through_indirect_read`, and `tests/scheme/cluster/lost_updates_test.scm`.
