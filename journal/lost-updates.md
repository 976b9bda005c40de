# Lost updates

## The problem

`(set! total (add total x))` in a `parallel-map` over 1,000 elements gave about 800 in place of 499,500. Only six built-in
operators were atomic. The new rule is that a store which depends on a read of its cell is atomic or raises, while an
independent store stays a plain write. So both a missed dependence and an invented one are faults.

## Finding the dependence

Only the last option was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Check every store against the process's last read of the cell | `(display x) (set! x 0)` would raise. |
| Static analysis alone | It cannot see into a callee that is redefined or passed in. |
| A register with the current read set, saved and merged around each expression | An escape through a continuation drops the saved set, which loses an update silently. |
| A linked log of all reads, with a mark as a pointer into it | `(set! result (simulate))` retains every read of the simulation. |
| A read clock, and a bounded table of recent read times per cell | Chosen. The marks are plain loads, so escapes, re-entry and migration need no code. |

An immutable variable's reads are known statically as pairs of marks. A loop parameter or assigned variable needs a shadow
variable: one interval over all of its values would make a retry loop that reads afresh fail for ever. The pass runs after
inlining, so `do`, `match`, `let-values` and `for-each` are ordinary bindings by then. `guard` bodies are still lambdas, which
is why a "procedure" includes the lambdas that it passes to synchronous built-ins. No opcode was added.

Reads of an unshared cell are not logged, since that would cost every variable a store. A cell can be first sent between the
read and the store. Assuming a read whenever a callee might have made one was rejected, because `(set! status (run-workers))`
would raise. At first the compiler marked only unconditional reads, which missed `(and ready? (< total 5))` and loop variables.
Now it marks every read that it can find by name, and sharing a cell advances the read clock. A marked read that the log lacks
saw version 0 only if the process shared a cell since; otherwise its branch was not taken.

A test that exits early becomes an enclosing test by moving the statements after it into its other branch. That precedes inlining,
since the argument check of an inlined library procedure would otherwise guard every later store.

## Versions, not values

Compare-and-swap on the content needs no protocol change. But the log would retain old contents, and a process's own atomic
`+` returns no content, so its own writes would look like conflicts. A writer id on each write would defeat the run-length
encoding of batches. So each process counts its own writes and subtracts them from the version.

## Making `(set! x (f x y))` atomic

Running `f` at the home changes where its effects happen and discards its mutations. A remote lock needs leases. Repeating `f`
is invisible only without effects, so after a conflict the reachable bytecode is searched for them. Rejecting mutation
instructions would reject inlined `vector-map`; the retry runs on a read-only copy instead, where only new objects can change.

A wrong guess: library procedures would pass that search. Nearly all failed, because their argument errors called `format`,
which can write to a port. Exempting the error procedure by name changed nothing, since it is inlined. It now uses `%format`.

The repetition first ran at the caller, with exponential backoff. With 640 tasks that each add a vector to one variable
(`bench/shapes`, `shared_accumulator`, six nodes on a loaded machine) a job took 1,855-2,085 ms in three runs. Code that has passed the search can run
anywhere, so it now runs at the home as a `box-update!`: 75-99 ms.

## Cost

`bench/cell_updates.scm` with 2 million iterations, in ns per iteration, before and after. Each figure is the minimum of 20
alternating runs (6 interpreted) on a 32-core machine at a load of 60, where single runs varied by a factor of two. The first
row's bytecode is unchanged, so it shows the noise.

| Loop body | Native | Interpreted |
| --- | --- | --- |
| Unshared, atomic form | 2.8, 3.1 | 31, 33 |
| Unshared, `(set! x (f x (g i)))` | 3.9, 4.3 | 27, 44 |
| The same, a local float | 6.1, 6.9 | 34, 58 |
| Unshared, guarded | 2.4, 3.2 | 23, 40 |
| Unshared box, call | 2.3, 3.3 | 37, 49 |
| Shared, atomic form | 52, 75 | 81, 75 |
| Shared, read | 29, 18 | 45, 42 |
| Shared, call | 74, 107 | 106, 165 |

Five other native pairs for the shared atomic form gave 71/62, 55/60, 84/78, 69/67 and 70/72. Reads became faster because they
no longer take the general operation path. One run of `bench/hot_cell.scm` on 3 nodes gave 2.58 and 2.35 million reads per
second, and 2.46 and 2.30 million additions.

The native differences in that table were mostly noise. As the minimum of 2,400 runs of 50,000 iterations, short enough to escape
preemption, the five unshared rows are 2.30/2.44, 3.12/2.96, 4.76/4.78, 1.98/1.96 and 2.42/2.58 ns, and the shared atomic form is 47/51.
So merging consecutive loads of the clock was not built.

## Reads through procedure values

`(let ((old (getter))) (run-workers) (set! x (+ old 1)))` still lost an update if `x` was first sent by `run-workers`. A read counter in each
private cell would be exact, but costs a store per read in every tier and stops hoisting. A search of the callee's bytecode after a conflict
needs the callee, which may be out of scope. So a call of an unknown procedure counts as a read of every cell that the form stores to. That can only
raise if the cell is first sent between that call and the store, and another process writes it in that time.

## Reads in tasks

`(set! x (+ (await (async get-x)) 1))` was a plain write, because the read was in another process's log.

| Option | Assessment |
| --- | --- |
| Count every cell that the task's procedure reaches as read | Not built. `(set! status (run-workers))` would raise when the workers only write. |
| Wrap the result in Scheme | Not built. It misses a raised value, and a partial sum has no room for a wrapper. |
| A trailer on the encoded result, with a version per cell that the task read | Built. It costs 4 bytes for a task that read none. Relays merge trailers with their sums by the minimum. |

A job's result is stored, so it has no trailer. Two invented dependences needed care. A task's read for its own `(set! x (f x y))` is not
exported, or `(when (run-workers) (set! total 0))` would always raise. And the caller may have written the cell between a task's read and the
`await`, as in a branch-and-bound search, so a version gives only a lower bound on the writes by others. A map that reads 20,000 boxes would
evict the caller's entry for the target, so written cells are evicted later.

## Exits in callees and loops

Code cannot move into the branch of a callee. Marking reads at run time after every test that guards an `error` would put clock loads into most
procedures, and make every store a checked one. Treating any statement that may raise as a test would make `(wait-for-count 10) (set! count 0)` raise
whenever the wait has a timeout. So the compiler finds the guards themselves, and the cells and variables that they use, with one summary per
top-level procedure. The later statements go under a marker test, which is removed once the checks have been added. A test whose exiting
branch also repeats the loop is no guard. The summaries are those at the time of compilation, and a procedure that is passed as a value has none.

## Mutated data

Filling a new vector from a shared one and storing it kept 1 of 200 updates. A shadow variable per vector would put clock loads into the filling loop,
which would then stay scalar. Instead the variable is bound again after the whole statement, to a value that depends on the statement.

## The interpreter's cost

As the minimum of 300 runs of 20,000 iterations, the four dependent unshared rows take 22.2, 27.4, 18.4 and 27.6 ns in version 0.1.0. They took 31.4, 37.2, 30.5
and 41.3 ns. Merging consecutive clock loads and sharing the register of an alias gave 29.8, 36.3, 29.1 and 38.5. Fusing the type test, the store and
the jump into one handler gained under 1 ns and was not kept. Each instruction costs about 1.3 ns, and the rest is clock loads, operand moves and shadows.
Only a second copy of the code for unshared cells would remove those, and it must switch copies when a callee sends the cell.
