# A drain gave up before an exited node's references ended

- **Found by:** An independent model tester.
- **Symptom:** In a rolling upgrade, the drain of the next machine failed after 3 s because of an ended job's log port.
- **Cause:** An exited holder keeps its grants for up to 7 s, but the drain counted as blocked after 3 s.
- **Fix:** The drain keeps waiting while such grants are about to end.
- **Cost:** None.
- **Test:** `tests/cases/migration/drain_fails_after_holder_restart.py`.
