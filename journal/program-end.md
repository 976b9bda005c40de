# The end of a program

**Problem.** Model testers found five ways in which a failed program looked successful. Each front end had its own list of final steps.

| Case | Cause | Fix |
| --- | --- | --- |
| `exit_hides_failed_sends` | `exit` ended the main process, whose record of send errors the node held only weakly. | `finish_program` flushes and collects the errors before the result is delivered. |
| `load_program_hides_failed_sends` | The node collected those errors only on a client. | The same step, which makes the result a failure. |
| `load_program_exit_status_is_ignored` | The start ignored the status. | On a server a status other than 0 is an error, as the manual already said. |
| `python_close_hides_failed_flush` | `close` ignored the client's status. | It raises. |
| `piped_repl_exits_with_zero_after_linked_error` | The evaluator printed a failure between two forms, and the REPL never saw it. | The evaluator records every failure that it takes. |

**Options.** A flush written in Scheme, in `%serve-evaluations`, would change a library frame that stored continuations can name. It would also turn `(exit 3)` into an error with the status 1,
and keep a REPL from exiting. Strong references from the node to every process's errors would report those of killed processes, which the manual allows to be lost.
So the step is a function of the two built-ins that deliver a result. A client that ends without `exit` still has its main process, and the node's stop reports with the same messages.

The end of Python without `close` cannot raise. It prints the client's message, as for an unclosed file.

**Test.** `test_program_end.py` runs five effects with four endings in a script, a REPL and Python, and a refused send with three endings under `--load`. All but the last were run on the earlier build, and fail there.
