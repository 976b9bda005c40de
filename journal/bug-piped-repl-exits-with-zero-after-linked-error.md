# A piped REPL exited with 0 after a linked error

**Found by** a model tester. **Test:** `language/piped_repl_exits_with_zero_after_linked_error`.

It showed in 7 of 40 runs. [The end of a program](program-end.md) has the cause and the fix.
