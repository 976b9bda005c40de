# Programs that the loop compiler made slower

## Problem

No program should be over 5% slower than in release 3b9b738. Runs of one binary differ by up to 1.8x on a shared host, depending on the core's sibling thread.
Alternating runs therefore showed regressions of 1.3-2x in loops that were never vectorized, and hid real ones.

**Method:** run the binaries at the same time, pinned to the same CPU, and compare their CPU times. Two copies of one binary then differ by 0-3%.

## Causes

| Cause | Remedy |
| --- | --- |
| Each loop head compared the fuel with a word of its site: two more instructions. | Arming patches the condition of the existing jump. |
| The scalar time was an estimate, so batches that lost to the scalar tier were kept. | After a batch that takes over 0.3 of the estimate, native code counts down as many scalar iterations, which are timed. Six or seven consecutive losses disarm the loop. |
| Sampling compiles outer loops early, with the inner ones inlined. Their first iterations used up the 3 precise versions of a block, so the steady state of record_fold boxed its accumulator (1.6x). | 8 precise versions, and 16 more for floats. |
| queens was compiled again for each depth of its recursion. | A loop that calls its own procedure stays scalar. A short loop, or one that has lost, must repay each compilation before the next. |
| An unsupported loop was profiled again after 1, 3, 13 and 51 ms. | The delay is at least 500 times the attempt. |
| Canonical NaNs and the check for lost updates added instructions. | Shorter code for bounds checks, variable loads and float decoding. Loop heads are aligned. |

A timed window may include time outside the loop. That only favors the batches, so short loops are still also compared with the estimate.
Comparing whole periods in both modes was rejected: noise would then disarm a fast loop that is a small part of its program.

| CPU time relative to the release, median (range) of 7 | Before | After |
| --- | --- | --- |
| queens | 1.62 (1.56-1.78) | 1.09 (1.04-1.20) |
| sieve | 1.26 (1.16-1.39) | 1.09 (1.07-1.18) |
| record_fold | 1.23 (1.13-1.30) | 1.16 (1.10-1.17) |
| n_body, which now runs as a nest | 1.23 (1.20-1.25) | 0.82 (0.77-0.83) |
| checksum | 1.16 (1.08-1.20) | 1.06 (0.91-1.06) |
| match_derivative | 1.11 (1.07-1.16) | 1.06 (1.04-1.13) |
| sorting | 1.10 (1.06-1.15) | 0.99 (0.91-1.02) |
| early_exit | 1.07 (1.00-1.27) | 1.07 (0.98-1.51) |
| streams | 1.04 (0.97-1.13) | 1.08 (1.02-1.15) |

In an earlier series of 5, early_exit went from 1.27 to 1.05, and the 20 other programs of `bench/compute` were at most 1.05.

What remains is mostly a fixed 1-8 ms of profiling and compilation, in programs that last 30-60 ms. The instructions of sieve's loops are the same with and without the
loop compiler, and its difference is unexplained. Local ping-pong, ring and spawn are 2-4% slower by this method, not the 8-10% that alternating runs suggested.

## Cold tasks

A task of 25,000 valuations after a structural redefinition spends most of its time compiling, and no function has over a tenth of that. Its setup has 620 instructions
and its body 200, so the setup is now interpreted for its first 64 runs. In three series, the median first run took 1.06, 1.33 and 1.63 ms, against 1.18, 1.53 and 1.80 before,
and 1.39, 1.87 and 2.03 in the scalar tier. The second run takes 0.13-0.21 ms.

After several hundred redefinitions on a loaded machine, the debt once disarmed the loop, and a nest then replaced its batches for good. A profitable loop that only awaits
its next compilation now gets no nest.
