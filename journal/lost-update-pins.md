# Lost updates: pins, and summaries that cover every definition

This follows [lost-updates.md](lost-updates.md). It supersedes the "open" parts of the `bug-lost-update-*` entries.

## The problem

In 0.3.0, seven cases overwrote another process's update with no error, and six raised with no race. Each earlier fix followed one more
syntactic path, and several were undone because they raised in correct programs or wrapped a procedure that was then compared or redefined.

Model reviewers had evaluated removing the analysis, on 3,414 traced stores, 16 ordinary idioms and 7 races (now `cell_idioms_test.scm`):

| Rule | Stores that raise in 0.3.0 and would be silent | New errors | Idioms broken | Races missed |
| --- | --- | --- | --- | --- |
| 0.3.0 | | | 1 | 0 |
| Oldest read, passed on with every message | 17 | 569 | 12 | 2 |
| The same with three exemptions | 26 | 436 | 5 | 1 |
| Happens-before | 753 | 186 | 3 | 6 |
| Last read | 376 | 55 | 3 | 5 |

Programs with the same reads and writes can differ only in data flow, so no rule on versions separates them. The analysis stays, and the aim
was to fail closed where it loses track, with no more lines, no further broken idiom, and no cost for unshared cells.

## Three mechanisms

**A test pins its reads** around each call that may reach a procedure value or start a task. A store with no read of its own is checked against
the innermost pin, and a task that is awaited at once inherits the pins. No procedure is wrapped, so identity and redefinition are unaffected.

The earlier attempts failed on `(when (= progress 0) (price-all) (call-thunk reset!))`, where the branch's own tasks write the cell.
`guarded_thunks` therefore gave up after any message or call. The difference from a race is visible at run time: a task's outcome now lists the cells
that it wrote, and receiving it releases the earlier pins of those cells. A write by a server or a spawned process does not. So
`(when (eq? state 'idle) (ask-server-to-start!) (call-thunk finish!))` raises, as it always did with `(finish!)` in place of the thunk.

**A closure carries its reads** if it overwrites a cell and captures a value that was read from it. They are one more free variable, and the closure
adopts them at its entry, in whichever process it runs. This covers `async` and the maps as values, with no hook in the start of a task.

**A summary covers every definition that may be in effect:** the value, and each compiled definition that has not run. It narrows when the definition has run.
Each form that reaches a changed summary and a cell is then compiled again, and replaced if its code differs. The tracker used to predict which
forms would differ, from stores of literals and a flag per update; the seeded test found a redefined getter that this missed.

| Option | Why not |
| --- | --- |
| Pins as a parameter binding | Every descendant inherits it, so a server that a branch spawns would raise for ever. It would also enter job digests. |
| Pins for the tasks of a map | Siblings that store `running` and `done` would conflict, and a version cannot say who wrote. |
| Pins as clock intervals, resolved at the store | The log keeps five read times per cell, so an unrelated cell that was polled since would count as tested. The reads are encoded right after the test. |
| Releasing by versions and not by time | An own atomic write after the task's write makes the versions equal. |
| Pinning a call's arguments, to delete `parameter_uses` | `(set-both! old new)` must succeed and `(set-both! new old)` must raise, which needs the use of each parameter. |
| Pins in place of the guard reads of calls by name | Existing tests require those to raise after an awaited task's write. |
| A frame for each pinned call | A loop of tail calls would grow. A second pin of the same test replaces the first, with no frame. |
| Carrying reads in every such closure | Built first: an undo closure over an unshared variable took 70 ns in place of 8. Now only a program that uses `async`, a spawn or a map as a value pays that. |
| Instrumenting every call of a procedure value, for a setter that the REPL defines later | It changes the digest of most higher-order procedures. The first setter value compiles the session's procedures again. |

Wrong guesses. `%call-pinned` first ran between a caller's put of argument reads and the callee's take, and its new process-local entry hid them.
Two failures of the seeded test both had `let-values`, which was innocent: the tracker kept no source for a procedure that names no variable, such as
`(define (call-with procedure value) (procedure value))`.

## Smaller changes

- The end test of an inlined `for-each` no longer guards a store of a literal or a callee. It still counts for assigned variables and computed values.
- After a failed `import`, an export that gets its previous value covers the previous summary too. That summary names the previous version's variables, so each of those now points to its alias.
- Changes are applied only before an input that runs code. A chain of 300 updating procedures, entered callers first, takes 0.10 s in place of 3.0 s, and
  one of 1,000 takes 0.45 s in place of 82 s. With an expression after every definition it is still cubic, and slower: 5.9 s in place of 3.1 s for 300.
  See "Compile times" below for the fix.
- Three caps dropped a check, and now fail closed. Past its budget of variables a procedure carries all reads since its entry; an operand with over 1,024 values counts as dependent;
  and an escaping test reaches any number of setter calls. One procedure with 1,500 such tests compiles in 1.9 s in place of 0.09 s.

## Bounds

Four bounds dropped a read silently. Counting a dropped read as one of every cell fails closed, but rejects a second pass over 100,000 boxes, since the process's
own writes are forgotten too. The log's eviction already did that to `(for-each store! boxes (map unbox boxes))`. So each bound now selects only a representation.

| Bound | Now |
| --- | --- |
| 4,096 cells in the log | It keeps each cell that the node has, by a registry of hashes, and 4,096 others. A reply finds its reads in the ring of recent ones, and no longer scans the table. |
| 64 cells per capture or reply | None. An index precedes the encoding, where the old parser ignores it, so a task finds one cell by binary search. A series of spawns reuses one encoding. |
| 64 unshared boxes in a list | None. |
| 16 sources or forwarding calls, and 128 chain elements | Sources merge with others of a comparable size, as in a binary counter, so a loop over n boxes takes O(n log n). Older read sets are joined. |

The log takes 46 MB for 100,000 boxes, in place of 3 MB, and three passes over them take 0.27, 0.27 and 0.31 s in place of 0.28, 0.33 and 0.30 s. A loop through
3 million short-lived boxes peaks at 22 MB, because the node collects them late. A compact second tier would take a twelfth of that, for about 60 lines; it was not built.

Two residues were expected failures. [The second is closed](lost-update-snapshots.md).

- `lost_update_of_collected_proxy`. A node cannot tell a remote cell that has died from one that will be sent again. Remembering all is a leak in every server.
  A Bloom filter saturates, and then rejects each computed store into a new box that its creator has written, hours into a correct program.
- `lost_update_after_repeated_reply`. A server sends the reads behind a large snapshot to each caller once. An import of 4,000 reads per reply is far outside the ratio of 20
  that `reply_repeats_reads_of_snapshot` allows. A lazy import must still give each read a time inside each call, which the log cannot represent.

The seeded test got box counts past every bound, loops and escaping tests. It found two holes that had nothing to do with size: a closure ignored the reads of a loop
variable, and an escaping test did not reach a local setter. Both are closed, and a pin now follows an escaping test. `assert` is no test, as in 0.3.0.

## Compile times

In seconds of CPU time, in three alternating runs:

| Input | 0.3.0 | With pins | Now |
| --- | --- | --- | --- |
| 1,500 escaping tests with setter calls, and a setter value | 0.10, 0.11, 0.12 | 2.28, 2.25, 2.27 | 0.25, 0.31, 0.29 |
| A chain of 300 procedures at the REPL, with an expression after each | 3.3, 3.1, 3.4 | 8.3, 8.9, 8.9 | 0.39, 0.40, 0.40 |

The first was not the nesting, as guessed: each test searched its whole branch twice, for an opaque call (to 0.76 s) and for a task (to 0.28 s). The rest is the checks
that 0.3.0 omitted. For the second, a first definition stops at its direct callers if their merged summaries are the same with and without it. Stored signatures would also cover
redefinitions, but go stale after a failed compilation, or if a change is undone before it is applied. If each of the 1,500 tests uses a new variable that a
procedure value computes, the procedure was too large; see the next section.

## Procedures with thousands of escaping tests

The checks nest the code after each escaping test, and the code generator allocated registers as a stack, so no clock or variable of an earlier test was ever freed.
The verifier's liveness maps take registers times instructions. Of six shapes of a repeated test and setter call, all compiled with 500 tests, one failed with 1,000,
and five with 1,500. 0.3.0 compiled all six with 1,500, five with 2,000, two with 3,000, and one with 12,000.

| Change | Largest count that compiles |
| --- | --- |
| None | Between 500 and 1,000 for the worst shape |
| Nested bindings move their live variables down after each 512 registers. Smaller procedures keep their code and digests. | 1,759: the compiler's stack, at up to 4.7 KB per test |
| A form with over 512 tests is compiled on a temporary stack of 64 MiB | 3,000 for all six, in 1.5 to 3.8 s. The limit of 10 s per call comes next. |

Smaller stack frames were no option: the largest recursive one has 1.1 KB. A larger stack for every thread would also let a runaway macro go eight times as deep.
One regression remains, for lack of time: 12,000 tests that each have their own `let` took 2.4 s in 0.3.0, and now exceed the 10 s; 6,000 were near it on a loaded machine.
A third of the time at 3,000 is in `list_free_variables`, which each compaction calls on the rest of the chain. An index of last uses would make that part linear.

## A tested loop variable

A loop variable that may hold a pinned cell's content gets the shadow that a sent one has, and a test of it pins that shadow. The shadow has no start time,
so the pin uses the tick before the iteration began: the iteration's own tasks and literals release it. With the iteration's own time, a task that only writes would not,
since it does not advance the clock. The seeded test now puts its loop around guarded stores too.

In ns per iteration, on a loaded machine, for loops that test such a variable around a procedure value, in a program with a setter value:

| Loop | 0.3.0 | Now |
| --- | --- | --- |
| An index that starts at an unshared box's content, with a sum of halves | 1.6, 0.9 | 1.5, 1.4 |
| The same, counting square roots above 5 | 2.2 | 2.3 |
| A poll of an unshared box around an empty thunk | 0.005 (the vectorizer removes it) | 2.5, 1.7, 2.6 |
| The first two with a shared box, where each call is now pinned | 0.9 to 2.2 | 71 to 79 |
| The poll with a shared box | 45, 65, 45 | 230, 258, 225 |

## Paths that stay open

In each pair, the compiler and the log see the same reads, writes and data flow, so a check that rejects the first rejects the second. The second of each works in 0.3.0,
and `cell_idioms_test.scm` runs it. A model that had not written the first version of this table reviewed it, and replaced three of its four correct programs.

| Path | Loses an update | Is correct | Why the earlier pair did not hold |
| --- | --- | --- | --- |
| An operand of `+` that is a parameter | `(add-to-total! old)`, to double the total | The same text, to credit a bonus that equals the balance at the time of the read. The concurrent write is part of the sum. | A `rate` of -1 could be told apart by its sign. |
| An operand of `max` or `min` that is a parameter or a loop variable | `(raise-total! (+ old 1))`, to allocate the next identifier | The same text, where `(+ old 1)` is a bound that was verified meanwhile (also `monotonic_bound_in_loop_raises`) | |
| A `box-cas!` test | `(when (box-cas! state 0 1) ... (set-box! state 0))`, while a stranger adds | The same text, while the owner's server reports progress in the box | A waiter that spins with `box-swap!` leaves the content equal, so comparing contents accepts it. |
| A message, and then a read by its receiver | It receives a value, logs the cell and stores the value | The same text, by a program that follows the error's advice, "To overwrite the new content, read it first" | A message with one value needs no mark on each part. |
| A read before the first send, and one after it in the same callee | The callee reads, lets workers write, reads again and returns the first content | Its caller made the first read, and it returns the second | |

The first is `lost_update_through_added_parameter`, and the next three are `lost_update_through_untracked_paths`. Its `box-cas!` stores the value that it expects. That form
alone could count as an `unbox`, but it has no use, and the path would stay open for every other.

The last is `lost_update_of_read_before_first_send`. An unshared read sets one flag and has no time. Letting the flag always count passed the tests of that time, but rejects
the correct program, which has been added. A pin of an unshared cell would cost every such test a `dynamic-wind`. An operand that names the cell has its own interval, so that case is closed.

`lost_update_in_code_that_is_not_recompiled` has a running call and a closure from `eval`. A frame cannot change its code, and keeping the source of each `eval` is a leak.
Compiling each operand that calls a top-level procedure as dependent, wherever `eval` or `load` could run, would make `(set! total (+ total (price row)))` raise in a `parallel-map`.

A last pass over these four cases changed no code:

| Case | Loses an update | Is correct, in 0.3.0 and now | What could separate them |
| --- | --- | --- | --- |
| `lost_update_of_collected_proxy` | It reads a remote box, uses 24,000 others, and stores that content plus 1, while the owner adds | The same, but the first read is of another box, so the store is a plain write | Only a record of every cell that was ever read. After the eviction the two logs are equal. |
| `lost_update_in_code_that_is_not_recompiled` | `(get-amount)` is redefined to return the total that it read | It is redefined to display the total and return 1, which gives 101 | Not the log: both read the cell in the operand. The old code would have to consult the new summary at run time, with clock loads in each such update, shared or not. |
| `lost_update_of_read_before_first_send` | See the table above | See the table above | A time for each unshared read, which slows code without shared cells. For its loop and thunk paths, see [the next pass](lost-update-snapshots.md). |

`lost_update_after_repeated_reply` has no such pair: it was left open because time ran out. Three designs were considered, and the third was [built later](lost-update-snapshots.md).

- Every reply carries the reads, and the caller defers the import of equal bytes until it next uses its log. That is exact, but a loop of one call and one store imports 4,000 reads each time.
- The reply carries a read of a pseudo-cell for the snapshot, which each entry names. That takes constant time, but an entry names one snapshot, so a cell in two is missed.
- The caller keeps each server's snapshot, and replays the repeated replies for one cell when it uses that cell. This looks right. It needs a way to have a dropped snapshot sent again.

Three false errors remain. In `parameterize_rejects_second_task_of_callee`, the second task stores a value from a read that the first task has outdated, and
`captured_reads_test.scm` requires that shape to raise. `unrelated_test_rejects_callee_literal_store` needs the time of an unshared read, and
`unrelated_string_port_rejects_atomic_update` an analysis of ports.

## Results

Of the seven silent cases, five pass, as do 8 of the 12 paths of a sixth. Three of the six false errors are gone. No further idiom raises.
`test_lost_updates.py` fails 20 of its 24 seeds on 0.3.0, and passes 400 now.

The aim of no more lines was missed: the sources grew by 184 lines from 7,949, net of the tracker. `guarded_thunks`, the tracker's decisions and the escape analysis
of called parameters went, but `parameter_uses` could not, and stored code keeps every old built-in alive. Removing the bounds and the two slowdowns added about 270 more,
of which 77 are the registry. Pins make nothing else redundant: they reach neither a map nor a spawn, and a task's write releases them, which guard reads must survive.

In ns per iteration, as the minimum of 30 runs, in three alternating pairs on a loaded machine:

| Loop body | 0.3.0 | Now |
| --- | --- | --- |
| A test of an unshared variable around a procedure value | 2.4, 2.4, 2.6 | 2.5, 2.3, 2.5 |
| A closure that restores an unshared variable | 10.7, 7.6, 8.0 | 7.7, 8.0, 15.6 |
| The same test of a shared variable, which pins | 97, 91, 92 | 456, 377, 359 |
| A store of a literal in a shared variable | 130, 124, 111 | 144, 135, 116 |
| `box-add!` on a shared box | 98, 95, 94 | 97, 94, 101 |

40,000 tasks that each write a cell took 2.78, 2.33 and 2.73 s of CPU time before, and 2.74, 2.50 and 2.92 s now.
