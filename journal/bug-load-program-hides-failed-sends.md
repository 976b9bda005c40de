# A --load program hid a refused send

**Found by** a model tester. **Test:** `services/load_program_hides_failed_sends`.

The error was never logged. [The end of a program](program-end.md) has the cause and the fix.
