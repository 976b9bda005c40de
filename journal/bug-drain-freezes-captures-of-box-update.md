# A drain made the data of a daemon's `box-update!` read-only

- **Found by:** A model developer, while fixing [a related bug](bug-drain-separates-cells-of-one-update.md).
- **Symptom:** A daemon whose update procedure mutated one of its vectors ended with a read-only error in a drain.
- **Cause:** The daemon and its box move separately. In between, the update was remote, which freezes its captures.
- **Not fixed:** Making the update wait up to 5 s for the second move passed the test, but came too late for wider tests.
- **Test:** `tests/cases/migration/drain_freezes_captures_of_box_update.py`.
