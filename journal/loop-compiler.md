# Compiling loops for SIMD

## Problem

On eight natural pricing kernels, one thread ran at 0.23 times the better of NumPy and Numba. Vectorized C++ scores
about 2.7, which is the roofline. The code is unannotated Scheme in many styles, results must keep their bits, and a
task may last only 1 ms. Basic-block versioning has no def-use information, so this needed a second compiler.
[loop-executors.md](loop-executors.md) covers its back half.

Unless stated otherwise, times are the minimum of 7 calls on a shared 32-core Zen 5 machine at a load of 25 to 65.
Single figures vary by up to 2x.

## Decisions

**Lanes are iterations of the outermost loop that works.** Inner sums then keep their order, and searches and record
loads are uniform. Recurrences such as a tridiagonal solve vectorize across options, which Numba cannot do.

**A separate profiling interpreter.** Samples on abstract values, as in the native tier, see only the first pass of an
inner loop, and so miss the 57th instrument type of a book. Feedback from failed checks needs a compilation per fact.
Neither was built. The profiler costs about 7 ns per instruction: 18 ms for one 500-step tree, during which the process
is not preempted. Loops with long iterations must therefore run 32 of them first.

**Loads protect themselves.** Each load is masked by its own type and bounds test, so all nodes but checks and private
accesses are total. Hoisting and reuse then follow from data dependence alone, and happen as nodes are added.

**Head, body and tail instead of reduction patterns.** Whatever depends on a recurrence runs in a scalar tail, so any
accumulator works. A first rule put a recurrence in the head if it cost under 2 ns. That left a short rate driven by a
generator, and all the pricing that depends on it, in the tail. The rule now compares the work that each choice makes sequential.

## What each step gained

| Step | Kernel | Before, ms | After, ms |
| --- | --- | --- | --- |
| First version | historical_var | 37 | 5.9 |
| | swap_book | 42 | 4.5 |
| `map` over three lists as a loop, with private arrays | american_tree | 26 | 4.0 |
| Store log for inner loops | Exposure profile of a swap | 39 (scalar) | 6.4 |
| Rotating private arrays | Implicit PDE with a new vector per step | 34 | 3.4 |
| Private lists | Paths as lists | 24 | 7.1 |
| | curve_bootstrap, with `assv` | 4.2 | 0.49 |
| `apply` on existing lists | mixed_book_var | 10 (scalar) | 2.1 |
| `append` | copula_recursion | 10 | 1.1 |
| `parameterize`, and objects in loop variables | parameter_greeks | 5.5 | 0.79 |
| One variant for callees that differ in literals | 25,000 valuations after a redefinition | 1.1 | 0.11 |
| Sharing sites between such procedures | The same, with the task's lambda typed again | 2.2 | 0.6 |

The scalar tier takes 1.0 to 1.8 ms for those 25,000 valuations. Compiling their loop takes 0.7 to 1.1 ms, spread evenly over
profiling, translation and code generation, so a change to a pricer's structure pays off only from about that size.

The 22 kernels in `bench/pricing` were written without sight of the compiler. Their first run gave a geometric mean of 0.61
beside Python. The rows for `assv`, `apply`, `append` and `parameterize` came from that run, so later figures on them are tuned.

## Failures and wrong guesses

- Paths that the profile had not taken were translated whenever all their built-ins were supported. Supporting
  `vector-copy` thereby pulled in the re-entry path of `vector-tabulate`, and made all its loops scalar. Unprofiled paths that allocate sequences are now checks.
- A loop that was too short for a batch entered the vectorizer again at each remaining iteration. The triangular loop of
  a tree lost its whole gain that way. Short remainders now run as a batch.
- A cutoff on measured batch time compared it with the profile's iteration. A loop profiled on 1 position and run on 100
  looked 100 times too slow, and was disarmed for all jobs. Each lane now counts the passes of its inner loops, which also exposes divergence.
- Limiting compilation to what it has earned left a loop scalar for good when a callee was redefined before each
  1 ms task. That led to the sharing of variants.
- That limit first counted elapsed time. In an overload run one executor of eight stayed scalar to the end, probably after a preempted
  compilation; the cause was not confirmed. It also stopped one run of bond_cash_flows in seven just before its last path. It now counts CPU time, and is repaid within 2 s of the loop's time.
- Arming all enclosing loops at once compiled the inner one in vain: a cold task took 2.9 ms instead of 2.2.
- Requiring 12 iterations of an outer loop made 10 scenarios of mixed positions scalar, at 88 ns per valuation, because the inner loop gains nothing there. The minimum is 7.
- The differential test found one wrong answer before the first commit: after a failed check, running the rest of a batch
  overwrote the private arrays of its completed iterations.
- Fewer lanes do not help a tree whose private arrays exceed the L1 cache: 8, 16, 24, 32 and 64 lanes took 5.8, 4.5, 4.9, 4.1 and 4.6 ms.
- A benchmark whose repeat loop discards an invariant result is itself vectorized, and reported 1.7 ns per valuation.

## A remaining regression

The aim was that no program gets over 5% slower. `queens` of size 12 in `bench/compute` takes 23% longer: 229 ms against 186, the medians of
25 alternating runs. Its hot loop contains a recursive call, so it is compiled again for each depth, and the estimated gains of its batches
pay for more compilations. About 10% of its time is outside native code; the rest may be the comparison at each loop head. Neither keeping
the backoff after a profitable spell (22%) nor weighting the measured losses of short batches (14% by the median, 24% by the minimum) clearly helped, so both were dropped.
[scalar-regressions.md](scalar-regressions.md) has the causes.

## Not built

[loop-nests.md](loop-nests.md) has since covered the second and the last of these.

- Updates of a hash table, and recursions that are not tail calls and are over 24 deep.
- An inner loop that reads back what it stores in an existing matrix. The inner loop is vectorized instead, for a gain of about 2x.
- A varying number of draws from one generator. Each path's position then depends on all earlier paths.
- Hoisting in a loop that stays scalar. Invariant work is hoisted only if the loop can be translated, even when all the rest runs in the tail.

## Against the release, on a separate machine

3b9b738 and 379b0b0 alternated three times on the 29 programs of `bench/compute`, four at a time. Each figure is the least of five timings, in ms.
The host was still noisy: unchanged programs varied by up to 1.6x between runs, so only disjoint ranges are listed.

| Program | Release | With the loop compiler |
| --- | --- | --- |
| black_scholes | 103-137 | 28-36 |
| closure_interpreter | 70-88 | 19-30 |
| integration | 20-34 | 13-19 |
| mandelbrot | 38-40 | 23-25 |
| matrix_product | 82-130 | 35-39 |
| monte_carlo | 147-188 | 107-119 |
| variadic_calls | 70-95 | 14-24 |
| **checksum** | 48-64 | 67-97 |
| **queens** | 26-35 | 40-64 |

`checksum` is a regression that the runs above had not shown; it was not profiled. The best runs of `record_fold`, `sieve` and `binary_trees` are also
18-30% slower, within overlapping ranges. The best rates of local ping-pong, ring and spawn are 8-10% lower, also within overlapping ranges.
