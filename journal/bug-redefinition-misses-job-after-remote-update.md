# A job or a spawn used an old definition in a remote box

- **Found by:** An independent model tester.
- **Symptom:** After a `define`, a job computed with the old value if the REPL had put the procedure in a server's box by `box-update!`. So did a spawn after a drain had moved the box.
- **Cause:** The process's own record of its remote stores misses updates, and is keyed by the id that a move changes.
- **Fix:** `job-submit` asks the box's home, as [a message or a spawn](bug-redefinition-misses-spawn-with-remote-box.md) now does.
- **Cost:** The first such submission after a `define` waits for that home, at most 1 s.
- **Test:** `tests/cases/values/redefinition_misses_job_after_remote_update.py`, `redefinition_misses_spawn_after_drain.py`
