# Vectorizing short blocks

## Problem

The main job values a block of positions in a block of scenarios, with one scenario in each lane. A valuation took 7.6 ns in 500 scenarios, and 21 to 70 ns in 10. The target is 10 ns for every shape.

Times are from a shared Xeon (Emerald Rapids) at a load of 30 to 100, where runs differ by up to 30%. The earlier tuning was done on Zen 5.

## What the time went into

Cache misses were not the cause. The profiles showed three others:

1. **Emulated gathers.** The code stored 8 addresses with one 64-byte store and reloaded them as scalars, which is the fastest on Zen 5. On this Xeon those loads miss store forwarding.
   A microbenchmark took 1.58 ns per lane that way, 0.48 with two 32-byte stores, and 0.27 with `vpgatherqq`. The instruction is used on CPUs with AMX, which do not have the
   microcode that slows it (Downfall). Elsewhere the addresses are stored in halves. That case was not timed on Zen 5.
2. **The same stall** in the table lookups of `exp` and `normal-cdf`.
3. **Skipped regions.** Each branch of a `cond` on the instrument type tested its own mask, and a callback cleared the values of each skipped one, which took 8% of the time. Regions now nest, and machine code clears them.

Nanoseconds per valuation, for positions × scenarios:

| Instruments | Shape | Before | After 1 | After 2 | After 3 |
| --- | --- | ---: | ---: | ---: | ---: |
| options | 100 × 500 | 7.6 | 7.6 | 7.3 | 8 |
| | 80 × 10 | 26.0 | 15.8 | 17.3 | 16.8 |
| | 2,000 × 10 | 21.3 | 14.2 | 13.9 | 13.0 |
| mixed | 80 × 10 | 29.0 | 30.6 | 25.5 | 20.3 |
| | 2,000 × 10 | 31.1 | 27.8 | 26.8 | 18.9 |
| snapshots | 100 × 500 | 28.8 | 16.7 | 16.8 | 14.3 |
| | 80 × 10 | 68.2 | 47.6 | 44.5 | 34.1 |
| | 2,000 × 10 | 70.3 | 39.6 | 39.7 | 29.9 |

Each is the least of three processes. Single processes took up to twice as long.

## Why the target is missed

Ten scenarios fill 10 of 16 lanes, so the best shape's 7.5 ns become 12. With two vectors per instruction, the chain from `log` to `normal-cdf` is also bound by latency.

Vectorizing over positions instead took 18 ns for options, 67 for mixed instruments and 90 for snapshots: each field is a gather, and each lane runs every instrument type.

With 80 positions, the loop for the current value is sometimes demoted as "no faster in batches", although alone it takes 18 ns per position instead of 60. Raising `kSlowFactor` to 4 made no measurable difference.

Not built:

- **Two-dimensional lanes,** such as 10 scenarios × 4 positions, with the sums added in order afterwards. This would remove both limits for options, at an estimated 10 ns, but not for mixed instruments, whose lanes would diverge.
- **Memoizing a whole region** by its uniform key, as `kCallCached` does for one call. The snapshots' `find` searches each scenario's list for each position. It was [built later](search-caching.md).
