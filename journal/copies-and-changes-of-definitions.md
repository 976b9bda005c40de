# Which procedures follow a definition, and what counts as a change

## The problem

Model testers found nine wrong answers in [stamps, views and stubs](redefinition-and-shared-cells.md). Each came from an inference: from where a closure was stored, whether it should keep its definitions; from a test of
equivalence, whether a `define` had changed anything; from lists of cases, what a failed import had touched.

## The rules

1. **A copy without a stamp keeps its definitions for good.** `freeze`, a dataset and `job-result` remove the stamps, and copy each segment that may reach one.
2. **Only a bound closure is replaced** after a recompilation. The binding table lists the bound environments, now also those that name no variable.
3. **Every `define` of a variable that has been sent is a change.** A view marks each binding that it carries as sent.
4. **Every earlier meaning of a name is replaced, unless it is an alias of the present one.** That is checked again at each change of a name or an alias.
5. **A failed import is undone from a log** of versions, aliases and names. The variables of earlier versions are redefined only after the body, so no value needs restoring.

## Options

| Option | Result |
| --- | --- |
| Test boundness by the environment's own list of bindings | An environment loses that when a large send moves it into a segment, and a receipt of the same graph looks the same. The lists of dependents are per process. |
| Let a received closure that names only built-ins follow a replaced built-in, as before | It would be the only received closure that changes. One test had used that as its control. |
| Delete the test by segment kind | `decode_frozen` and the stored thunks of earlier releases have stamps in frozen segments, so it stays for those. |
| A flag for stamps in a segment's summary | Only a segment with a closure is copied, which was precise enough. |
| Keep the test of equivalence for closures | Equal code has distinct literals, so it has the same fault as `equal?` on data. |
| Keep it for `eqv?` values | A second `define` of 100 must permit `set!` again. If it is no change, a later send of the cell marks nothing, and the server keeps a stale constant. |
| Record every rebinding of a name, with no exception for aliases | Each reload would make the anonymous procedures from `eval` raise, which now follow the alias. |
| Undo only the names, and go on filling the failed version with the old values | Built first. It passed the case, and 10 of 60 random sessions still differed or had an unbound name: the failed version's aliases stayed registered, and later imports followed them. |

Forgetting the version removed the restoration of values, its cell sharing, and the aliases in the summaries of the race checks.

## The random sessions

`tests/integration/test_rebinding.py` stores procedures in 13 kinds of container and makes 9 kinds of copy, between imports, reloads, failed reloads, definitions and assignments. Before the change, 59 of 60 sessions had a wrong result.
They then found, in turn: aliases that a failed version had left; users of replaced aliases that were not expanded again (7 of 300); a [partial view](bug-partial-view-uses-intermediate-lambda.md) (5 of 600); and a recompiled lambda without a stamp (1 of 1,200).

## Left as it is

- A whole program that redefines a name through a received `eval` raises if its node has ever had a shared cell, also another user's. A test per process would miss a cell that the program's tasks have made, and so turn a permitted error into an old value.
- A task that fetches a registry by `call` still raises after a redefinition. Carrying the new definitions with every task would mark them as sent, so any task between a `define` and a `set!` would make that `set!` raise.

## Costs

- After an unchanged file is loaded again, its definitions count as new. A call of a stored procedure raises if it needs one that was not sent: one of over 64 KB for a remote cell, or any for a cell that a task fetches.
- If a library's new macro makes an existing procedure a syntax error, that procedure raises from then on, even if the import then fails.
- If the first import of a library raises, its names are unbound again.

A piped REPL on a machine with a load of 60, alternating with the previous commit three times; each figure is the best of five batches. The ranges overlap for `freeze` of small and of received values, a job's result
without code, a call of a stub and `eval` of a definition.

| Operation | Before | Now |
| --- | --- | --- |
| `job-result` of a procedure and a list of 200,000 numbers | 27-40 ms | 42-58 ms |
| Defining and importing a library of 50 exports, up to its 100th version | 21-22 ms | 16-17 ms |

`freeze` now copies a large segment that holds a procedure, where it used to share it.
