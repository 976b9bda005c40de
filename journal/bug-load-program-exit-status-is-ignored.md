# A --load program's exit status was ignored

**Found by** a model tester. **Test:** `operations/load_program_exit_status_is_ignored`.

The start succeeded after `(exit 1)`. [The end of a program](program-end.md) has the cause and the fix.
