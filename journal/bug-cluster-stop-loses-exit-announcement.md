# `cluster stop` could lose its nodes' announcements of their exits

- **Found by:** an intermittent failure of the case below, in 7 of 96 runs on two loaded cores.
- **Symptom:** In a rolling upgrade, the drain of the next machine failed because a stopped node still held a reference.
- **Cause:** SIGTERM ended the router at once, sometimes before it had forwarded the last frames of its nodes. Their peers then
  treated them as unreachable, not as exited, and kept their references.
- **Fix:** The router forwards the remaining frames before it ends. All of 84 runs then passed.
- **Cost:** 20 ms per stop.
- **Failed attempts:** None.
- **Test:** `tests/cases/migration/drain_fails_after_holder_restart.py`
