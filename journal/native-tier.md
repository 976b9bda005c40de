# The native tier

## Problem

The interpreter takes 470 ns per Black-Scholes valuation and C++ takes 45. Programs have no type
declarations, analysts redefine code all day, and a node sees a job for a few milliseconds, so
compilation has a budget of 1 ms.

## Decisions

| Question | Chosen | Rejected, on paper unless there is a figure |
| --- | --- | --- |
| Compiler | Lazy basic-block versioning: one pass, no IR, no profiling in the interpreter. | A method compiler with SSA needs type feedback and deoptimization. A template compiler would tag every float. |
| Predicting types | Evaluate instructions on the actual values while compiling. | Stopping at each unknown type leaves a jump per guard, and code that other threads run cannot be overwritten. |
| Redefinition | Guard on the callee's code, at 6 instructions per call. | Invalidation ties machine code to one client's bindings. |
| Frames | The interpreter's. The return address is popped into the frame and pushed again before `ret`. | Returning by an indirect jump: fib 161 to 370 ms, match_derivative 127 to 247. |
| Polls | Call C++ from a stub and continue in place. | Leaving native code at each poll would resume inlined loops without their context. |
| Reclaiming | Discard the whole cache; guards on dead code are disabled. | Per-procedure ownership needs a dependency graph, and `sort` would retain its callers' code. |

## What each part gains alone

Each row removes one thing from the full system. Best of nine alternating runs, in ms, on an idle
machine. A first attempt with medians of three was useless: the host alone changes a run by 1.5x.

| Without | fib | black_scholes | monte_carlo | lists | binary_trees | n_body | match_derivative | matrix_product |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| (nothing) | 158 | 107 | 141 | 207 | 448 | 92 | 156 | 79 |
| Inlining | 294 | 163 | 143 | 250 | 534 | 243 | 157 | 72 |
| Inlining a recursive call | 305 | 106 | 141 | 262 | 484 | 93 | 159 | 81 |
| Its second level | 187 | 106 | 141 | 213 | 442 | 93 | 156 | 79 |
| Guards on the callee's code | 160 | 161 | 144 | 236 | 535 | 290 | 160 | 70 |
| Unboxed calls of `exp` and the like | 163 | 144 | 232 | 206 | 446 | 91 | 156 | 78 |
| Reusing a dead operand's XMM register | 161 | 104 | 152 | 210 | 449 | 116 | 156 | 76 |
| Peeling the first iteration | 162 | 109 | 141 | 210 | 437 | 91 | 156 | 80 |
| The collector's loop for small objects | 160 | 106 | 141 | 209 | 472 | 102 | 165 | 80 |
| Huge pages for large old generations | 158 | 106 | 141 | 210 | 835 | 91 | 158 | 79 |
| Huge pages for the nursery | 158 | 106 | 140 | 207 | 453 | 91 | 155 | 79 |
| AVX encodings of `exp` and `log` | 161 | 104 | 141 | 210 | 445 | 91 | 160 | 80 |

The last two were wrong guesses, and are removed. Peeling also gains nothing here. It stays because
without it a loop's register assignment depends on the code before the loop.

Black-Scholes is bound by latency, not by instruction count (484 per valuation, 184 of them in `exp` and
`log`): removing register copies changed nothing. It is within 1.3x of C++, which has the same chain of
divisions and polynomials. A further gain needs several valuations in flight at once.

## Fixing the worst programs

The first version had a geometric mean of 1.96x Chez, with four programs at 0.5x or below. These are the
best of five or more alternating runs on a busy machine, so only large factors mean anything.

| Program | Cause | Change | ms |
| --- | --- | --- | --- |
| generators | Each switch left native code twice, and restored and validated 32 words. | Trust frames that the VM wrote, restore one at a time, and return through interpreter links in machine code (one change). | 731 to 180 |
| early_exit | The same. | The same. | 591 to 186 |
| streams | A dead promise in the old generation retained the whole stream: 61% of the time was collection. | A major collection when little was live after the last one; intrinsics for promises in the same commit. | 1160 to 364 |
| integration | `(expt x 2)` called `pow`. | Multiply, in both tiers. | 316 to 45 |
| variadic_calls | `apply` spread its list in C++. | Guard on the list's length, and loop for `+`, `min` and `max`. | 504 (one run) to 92 |

Capturing inlined frames with inline code then made no measurable difference to generators (136 and
147 ms), but took exceptions from 95 to 57. `ctak` stays 4 to 5 times slower than in Chez, which
switches stack segments and copies nothing on capture.

After its helper had been redefined three times, the main job's pricer made an indirect call: 49 ns per
valuation instead of 40. Sites that pass a float now grow a search tree on a hash of the callee's code,
and stay at 40-41 ns through 1,000 redefinitions.

## The main job

`bench/main_job/run.py` with its defaults, three alternating runs on one idle machine. The second row has
every change since `baseline`, not only this tier.

| | Valuations per core-second | Desk VaR p50 | p99 |
| --- | --- | --- | --- |
| `baseline` | 1.6-1.7 million | 221-262 ms | 5,862-6,758 ms |
| With the native tier | 15.0-16.8 million | 14-16 ms | 69-81 ms |

## The interpreter

Its profile has the time on loads that follow a store to a computed address, which suggests that this
machine disables speculative store bypass; there are no hardware counters to confirm it. Fetching the
next instruction before the store took lists from 1504 to 1122 ms, and not reloading the code for a
recursive call took fib from 2365 to 2007 (best of two, busy machine). Fusing an integer load with the
following comparison, and fetching early in calls and returns, gave 1770 and 1784 ms on an idle machine,
and is removed. fib is 1.7x Guile's interpreter, short of the target of 2x; the other kernels are 3 to 8x.
Compiler flags that keep the handlers' indirect jumps apart (commit 1383a41) seemed to gain a fifth on a loaded machine.
On an idle one they gave 1528, 1795 and 2151 ms against 1675, 1697 and 1807, and are removed too.

## Bugs that the first random programs missed

800 seeds passed while both of these were present.

- A tail call at a site with several callees could merge with the loop head that it had just created, and
  never finish. `ctak` found it. The generator now has such calls.
- A poll that moved a deep stack to the heap continued in the old frames. Review found it.

Random programs are too short to poll often, so 3,000 seeds also ran on a temporary build that polls every
3 calls, yields at random, and has a 1 KB nursery and a 90-word stack. They found no difference.

## A read barrier only in the interpreter

Besides the designs in `segment-overlay.md`, a fourth was prototyped: a table of up to 32 writes that a
second dispatch table of the interpreter consults, merged into a private copy before C++ code could reach
a written object. 20,000 workers that each set one field of a 50 MB ring took 448 ms on 4 threads. Copying
took 37 ms per worker, and applying and undoing writes in place took 355 ms in all (one run each). The last
also keeps the writer in native code, so the prototype was dropped, and is not in the history.
