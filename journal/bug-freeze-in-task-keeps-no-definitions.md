# `freeze` in a task did not keep a procedure's definitions

- **Found by:** A model tester.
- **Symptom:** A task stored `(freeze get-price)` in a box. After a `define`, reads raised about the previous definition. Since [sends check remote boxes](bug-redefinition-misses-spawn-with-remote-box.md), messages and jobs did too.
- **Cause:** The task had received the procedure as a snapshot, which `freeze` returned as it was. The checks exempt only a frozen segment.
- **Fix:** `freeze` copies a snapshot of a procedure that uses top-level variables.
- **Cost:** One copy per call. The result is not `eq?` to its argument, as in the defining process.
- **Test:** `freeze_in_task_keeps_no_definitions`.
