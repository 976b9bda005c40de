# Ctrl-C in a history search ended the REPL

**Found by** a model tester. **Test:** `language/interrupt_in_history_search_exits_repl`.

libedit's search reports an interrupted read as the end of the input. The editor now asks its SIGINT handler, not `errno`.
