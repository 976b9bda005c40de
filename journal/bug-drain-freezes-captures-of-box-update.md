# A drain made the data of a daemon's `box-update!` read-only

- **Found by:** A model developer, while fixing [a related bug](bug-drain-separates-cells-of-one-update.md).
- **Symptom:** A daemon whose update procedure mutated one of its vectors ended with a read-only error in a drain.
- **Cause:** The daemon and its box move separately. In between, the update was remote, which freezes its captures.
- **Fix:** While a drain may have separated the two, an update whose procedure can mutate data waits for the second move.
- **Cost:** Such an update waits up to 10 s for a box that stays on a draining node, and once 0.2 s after a migration.
- **Limits:** If the two stay apart, as when a drain spreads over 1,024 daemons, the update is remote and the mutation raises.
- **Test:** `tests/cases/migration/drain_freezes_captures_of_box_update.py`.
