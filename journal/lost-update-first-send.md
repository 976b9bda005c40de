# Lost updates: reads before the first send, and running calls

This follows [lost-update-pins.md](lost-update-pins.md) and [lost-update-snapshots.md](lost-update-snapshots.md). They left two cases open because each fix would slow code that shares no cell.
That decision is reversed: the fixes were built and measured, and all three are kept.

## A callee that reads, sends and reads again

An unshared read sets one flag and has no time, so a later, logged read in the same expression hid it.

| Option | Outcome |
| --- | --- |
| The flag always counts | Rejects a correct program, in which the caller made the first read. |
| A time in each cell | Not built: a second slot changes the layout of cells in both tiers, on the wire and in stored data. |
| A summary of the cells that are read before an effect | Not built: free at run time, but right only if a flow-sensitive analysis across callees is complete. |
| **The expression ages the flag** | Kept. |

An expression that may read a stored cell and has an effect or an unknown callee first turns the flag into an "earlier read" flag. A read sets the flag with the same store as before.
If the cell was shared with the flag set, the end of the expression logs a read at its start. It also restores the flag for the enclosing expressions. A vectorized loop shares nothing, and skips both calls.

## A test of an unshared cell around a procedure value

Such a test now pins the cell itself, which stands for version 0 once this process has shared it. A tested loop variable does the same, so `test_lost_updates.py` no longer sends any cell first.
A frame in place of the pin's `dynamic-wind` would be free, but a loop of tail calls would grow.

## A running call whose callee is redefined

| Option | Outcome |
| --- | --- |
| Refuse the redefinition | Breaks programs without any race. |
| Check whenever the operand has read the cell unexpectedly | Rejects a callee that now only prints the cell, and needs clock loads in every update. |
| A set of outdated code in the defining process | Misses the tasks that the running call starts, which is where updates are concurrent. |
| A flag in the environment of the caller's frame | The native tier inlines procedures, so the frame may be another's. |
| **An empty lambda per update, with a flag in its stamp** | Kept. |

The earlier notes assumed that summaries would have to travel. Only the verdict must, and the tracker already compiles the form again. An update that has become dependent has no such lambda in the new code,
so the replacement of closures flags the old one's stamp, which every copy carries. The shared path of a flagged update sends the version of the last read with the operation.
Only code that can be redefined, at the REPL or with `eval` or `load`, has the lambda, and only if an operand calls a top-level procedure.

## Costs

CPU time of whole runs in ms, alternating, at a load average of over 100 on 32 cores. The machine had no instruction counters. Each loop has 5 million iterations, and an empty run takes 21 to 30 ms.

| Program | Before | After |
| --- | --- | --- |
| A test of an unshared variable around a procedure value, if a procedure value may overwrite it | 22, 25, 29 (vectorized) | 445, 423, 408 |
| A running maximum in a closure, with unknown callees | 37, 31, 34 | 35, 34, 37 |
| `(set! x (f x i))` with an unknown `f`, vectorized | 25, 25, 27 | 25, 25, 26 |
| `(set! x (+ x (f i)))`, unshared, in a program with `eval` | 33, 38, 33 | 39, 38, 35 |
| The same with an unshared box | 263, 229, 250 | 316, 286, 274 |
| The same with a shared variable | 825, 775, 800 | 927, 863, 876 |
| `messaging.scm`: `ping_pong`; `call` | 1,211, 1,183; 2,427, 2,229 | 1,171, 1,121; 2,318, 2,325 |
| The four pricing kernels with `set!`: autocallable; CVA; GARCH; regression | 181, 177; 132, 139; 48, 50; 106, 114 | 196, 185; 136, 153; 48, 49; 110, 116 |

The first row is the price: 80 ns per pinned call. The 18 kernels without `set!` varied as much as the four. SABR seemed 48% slower in 10 calls, but took 666 and 573 ms against 649 and 657 in 100.
The 50 held-out kernels were not run.

## What stays open

- A message or task, or a variable that holds the result of a procedure value, still gets only the later read of a callee that reads, sends and reads again.
- An escape from an inner expression skips the restoration of the flag, so an enclosing one misses its read if nothing reads the cell again before the send.
- A running call keeps its other checks. A `freeze` or a job's result drops the flag with the stamp. A call whose procedure no variable reaches any more is not compiled again.
- Two new errors fail closed. A flagged update is checked against the last read even if that preceded its operand. That is a regression, the open `running_update_ignores_earlier_read`:
  a fix needs the read clock before the operands, in every atomic form, and was not built. The silent loss was worse than this error, so the check stays. And a literal that is stored in an unshared cell releases no pin if the cell is read again before its first send.
- `lost_update_through_added_parameter` and `lost_update_through_untracked_paths` cannot be told from correct programs. The guarantees no longer claim them.
