# An unrelated string port makes an atomic update raise

- **Found by:** A model tester of [the fix for progress reports](bug-progress-report-rejects-atomic-update.md), which caused it.
- **Symptom:** An addition in a `parallel-map` raises if its operand prints the cell to the console, and also formats other data in a string port.
- **Cause:** `captures_output` and `writes_port` in `merge_summaries` describe the whole operand, so every printed read counts once both are set.
- **Fix:** None was attempted. Tracking which port gets which read is a new analysis, in which a mistake loses updates silently. Undoing the earlier fix would reject the commoner programs that log their progress.
- **Cost:** None.
- **Test:** `tests/cases/cells/unrelated_string_port_rejects_atomic_update.py`, an expected failure.
