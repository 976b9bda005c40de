# Python's `close` hid a failed flush

**Found by** a model tester. **Test:** `connectors/python_close_hides_failed_flush`.

A report to a full disk raised nothing. [The end of a program](program-end.md) has the cause and the fix.
