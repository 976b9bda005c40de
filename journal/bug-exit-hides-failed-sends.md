# `exit` hid a refused send

**Found by** a model tester. **Test:** `services/exit_hides_failed_sends`.

A script printed nothing and exited with 0. [The end of a program](program-end.md) has the cause and the fix.
