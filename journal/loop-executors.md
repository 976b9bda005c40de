# Executing vectorized loops

## Problem

The loop compiler produces one iteration as predicated SSA (`src/simd/ir.h`). Something must run it on
AVX2 and AVX-512 with the scalar tier's bits. An in-place loop of 250 cheap iterations takes 50 ns, so
entry must cost a few ns. A task takes 1 ms and may follow a redefinition, so compilation must cost far
less than that. C++ prototypes of the main job's pricer gave the roofline: 4.3 ns per valuation with
AVX-512 and 6.9 with AVX2 when fully fused, and 6.3 and 9.5 as a batch interpreter.

## Options

1. **A batch interpreter** calls one precompiled primitive per instruction on up to 128 lanes.
2. **Fully fused code** keeps a batch of four registers per value, and inlines the math. Not built: it needs a
   second copy of every math function, and four times the code. With calls instead, every call spills everything.
3. **Fused lane loops** keep the interpreter's memory layout. Each run of varying instructions between two calls
   or branches becomes one loop over the batch, with its temporaries in registers. Uniform instructions are scalar
   code, moved ahead of that loop. Anything without machine instructions calls the interpreter's primitive.

Both 1 and 3 are built on one `Plan`. `bench/simd` times them on hand-written IR and compares their bits. The table has the
range of seven alternating runs, each the best of 50 samples, on a Zen 5 core of a machine with a load of 20. A busy
sibling thread explains the factor of 1.7 within a cell.

| ns per step | AVX2 interpreter | AVX2 fused | AVX-512 interpreter | AVX-512 fused | us to prepare the interpreter | us to compile |
| --- | --- | --- | --- | --- | --- | --- |
| delta_gamma, 1,000 iterations | 1.35-2.49 | 0.25-0.41 | 1.21-2.22 | 0.13-0.20 | 2-3 | 7-11 |
| tree_level, 250 | 1.33-1.97 | 0.19-0.35 | 1.26-1.90 | 0.15-0.25 | 2-3 | 7-11 |
| short_level, 30 | 4.16-5.91 | 0.42-0.72 | 4.27-5.65 | 0.47-0.65 | 2-3 | 7-11 |
| book_value | 13.4-21.5 | 6.4-10.7 | 9.7-18.2 | 3.5-5.9 | 12-20 | 30-49 |
| barrier_path | 10.5-16.6 | 8.9-13.2 | 6.3-11.4 | 4.8-8.3 | 4-7 | 12-20 |
| shared_draw | 6.0-8.6 | 4.6-6.2 | 3.8-6.0 | 2.6-3.7 | 1-3 | 6-10 |
| newton | 58-104 | 37-67 | 42-82 | 22-43 | 4-7 | 14-22 |
| integer_hash | 8.8-15.3 | 6.2-10.2 | 8.7-14.9 | 5.1-8.3 | 2-4 | 9-15 |
| table_lookup | 2.12-3.53 | 0.95-1.87 | 1.63-2.78 | 0.39-0.58 | 1-2 | 5-8 |

Cold, in five new processes, book_value took 63-72 us to prepare for the interpreter, then 204-292 us for the first
compilation, which maps the executable memory, and 55-78 us for the second.

This interpreter is slower than the prototype's, which had no masks and did not interpret uniform instructions.

Then the same comparison on Scheme programs (`ALATE_LOOP_EXECUTOR`, `ALATE_LOOP_ISA`), in ms, as the range of three alternating
runs at a load of 40:

| | AVX2 interpreter | AVX2 fused | AVX-512 interpreter | AVX-512 fused |
| --- | --- | --- | --- | --- |
| american_tree | 53-60 | 5.2-5.8 | 26-44 | 3.7-5.7 |
| asian_barrier | 29-47 | 21-37 | 21-30 | 13-14 |
| bumped_greeks | 17-18 | 9.6-17 | 8.7-16 | 6.7-12 |
| delta_gamma | 27-33 | 3.4-4.9 | 26-27 | 2.8-3.1 |
| historical_var | 18-23 | 9.4-11 | 14-20 | 5.6-8.4 |
| implied_volatility | 11 | 3.5-5.9 | 6.6-11 | 2.5-3.6 |
| swap_book | 38-69 | 4.9-6.6 | 37-59 | 3.8-4.4 |

A cold task is a newly evaluated lambda that makes 25,000 valuations with `bench/main_job/model.scm`. The median first run of 60
such tasks, in three processes, took 2.1-2.5 ms without the loop compiler, 2.3-2.4 with the interpreter and 1.8-2.4 with fused code. The
second run took 1.6-1.9, 0.36-0.43 and 0.14-0.15. Profiling and translation dominate a cold run, so the interpreter does not win even there.

## Decision

Always compile the body; there are no tiers. Compiling book_value costs 20-30 us more than preparing it, which 3,000 valuations repay:
a seventh of what the scalar tier does in 1 ms. The interpreter remains for CPUs without AVX2, for an OS that refuses executable
memory, as the primitives of fused code, and for the setup stage of a loop whose batches are long.

## Details, and what each gained

- **Padding lanes repeat the last iteration.** Checks, gathers and branches then need no tail mask, and math functions
  never see stale operands. Only a lane loop with a consecutive access has a second copy of its body.
- **A body that is one lane loop has no batch limit and no buffer.** It checks and stores one register at a time. A run of
  30 iterations takes 13 ns in all.
- **Masks are vector registers with AVX-512 too.** That costs one instruction per comparison, and leaves one register
  allocator for both instruction sets.
- **No interleaving.** The passes of a lane loop are independent, so the CPU overlaps them. Generated code is 30-33% of
  book_value's time, and about half of that is the throughput of its four divisions. The rest is `exp` and `log`.
- **Scalar registers.** The first version wrote every uniform value to memory, on the guess that 128 lanes would amortize it.
  But the sequential parts of a loop are all uniform. Assigning registers by priority took a running sum from 4.2 ns per
  iteration to 0.85-0.99 (three alternating runs).
- **Division by a uniform divisor** multiplies by its reciprocal: integer_hash from 8.2 ns to 5.2.
- **Random words.** Each lane keeps its Philox block for four draws. For lanes that share a generator, generating
  only the changed blocks took 5.4 ns per draw, of which half was scalar bookkeeping. A separate path for
  consecutive positions takes 2.6-3.1. Skipping the bookkeeping when all lanes change took heston_monte_carlo from 5.4 ms to 3.5,
  in a build that had other changes too; the profile had attributed 15% to it.
- **Packing the active lanes** of a math call under a branch, once at most half are active. At a threshold of three quarters,
  asian_barrier was about 7% slower than without packing, which is within the noise. Its gain alone was not measured. Packing by a loop's
  own mask gained nothing on implied_volatility, and is unsound if a finished lane uses the values of its last pass.

The following figures are the best of five to seven alternating runs of the Scheme kernels. The worst runs were up to twice as long.

| Change | Effect, ms |
| --- | --- |
| Branching on flags, and gathers by scalar loads | None: swap_book 4.4 to 4.6, and 5.0 to 4.7 in another series. Both are kept: the code is shorter, and microcode makes gathers slow on some Intel CPUs (not measured here). |
| While loops, and dropping masks that a check implies | swap_book 4.7 to 4.0; american_tree 4.1 to 4.0 |
| Memory operands, and one instruction for fuel | None |
| Integer registers that survive a lane loop | american_tree 4.1 to 3.7; swap_book 4.0 to 3.8 |
| Allocating a batch's objects as one block | bumped_greeks 6.3 to 5.7 |
| No reloads in `InterruptedFrames::publish`, and no copy of the `Invocation` | delta_gamma 2.67 to 2.59 |
| Committing only the boxed floats of a store, skipping gathers without an active lane, and costing both | explicit_pde 16.6 (scalar) to 8.2, best of three |
| Remainders of 62-bit integers through doubles | A Monte Carlo scenario of the main job from 39-44 ns to 29-35; with AVX2 from 98-107 to 90-96 (one run each) |

## What limits the in-place kernels

Numba runs delta_gamma in 1.6 ms and american_tree in 1.4. Neither reaches 0.7 of that.

- **delta_gamma** takes 2.6 ms. The same loop in C, with rows aligned like f64vectors, takes 2.07, because the rows are in L2. Aligning the output
  gave 1.97, so peeling was not built. The other 60-90 ns per entry are spread over publishing the frames, the setup, the commit and the exit through the interpreter.
- **american_tree** takes 3.7 ms with one option in each lane. In C that order takes 2.1 ms at 32 lanes, whose 256 KB are in L2, and 1.64 at 8 lanes. Generated
  code had a fixed 2.5 ns per node for its indexes and checks, and took 6.8, 4.9, 4.0, 3.6 and 3.6 ms at 8 to 128 lanes. Numba's order, along a level, would pay 50,000 entries.
  Closing the gap needs an outer loop that stays in generated code around a vectorized inner one.

## The cost to programs that gain nothing

Timing `bench/compute` with and without the loop compiler did not resolve 5%: on both a shared and a separate virtual machine, runs of one
binary differ by up to 1.8 times. Profiles do. The loop compiler, its sampling and all polls take under 2.6% of the user time of 17 of the
20 programs that run in the scalar tier. They take 3.9% of n_body, 6.5% of queens and 7.5% of record_fold; the last two last 30-40 ms. A profile
does not show the extra comparison at each loop head. early_exit is vectorized and 14% slower, because the cost model estimates 31 ns for a scalar
iteration, and the check of measured batch times compares them with that estimate. [scalar-regressions.md](scalar-regressions.md) has the remedy.

## Testing

`tests/unit/simd` compares every executor and instruction set with a direct evaluator on seeded random programs. It found that a value from
before the body lost its register in the second batch, and a missing multiplication in constant division. It missed that a uniform check reported an iteration of the first batch,
because generated checks in a region always had a mask; reading the caller found that.
