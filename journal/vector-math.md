# Vector math and matrix kernels

Times are from one thread of a shared Zen 5 virtual machine under other load, and are minima of
repeated runs. They vary by up to 2x with that load, so compare only within a table.

## Elementary functions

A vectorized loop must return the interpreter's bits, and those of release 0.1.0. Each function's
common domain is therefore one template over `double` and GCC's vector types. Lanes outside the
domain call the scalar function, so special cases exist once. The tails of `normal-cdf` also have a
vector kernel, because options far from the money make them common. The refactored scalar functions
matched the previous ones on 5 million arguments each, including special values and random bit
patterns. The unit test compares each instruction set with them on 500,000.

| ns per element, arrays of 256 | Scalar | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| `exp` | 3.4 | 1.26 | 0.71 |
| `log` | 3.9 | 1.97 | 1.15 |
| `sin` | 4.9 | 1.91 | 0.95 |
| `expt` | 13.0 | 5.39 | 2.63 |
| `normal-cdf` in [-3, 3] | 3.8 | 2.29 | 1.33 |
| `normal-cdf` in [-12, 12] | 4.7 | 4.73 | 2.74 |
| `normal-quantile` | 4.0 | 2.68 | 1.60 |
| Philox, per uniform | 2.2 | 3.58 | 1.64 |

- Philox on AVX2 lost to scalar code: a 64-bit product takes four vector multiplications. The AVX2
  table now instantiates it on scalars.
- An inner loop without calls, on 1, 2 or 4 interleaved vectors, with and without
  `-fschedule-insns`, gained 18-28% on `tan` and 0-20% on `log`, `sin` and `cos`.
  `exp` on AVX-512 took 0.56-0.64 ns against 0.56,
  and `normal-cdf` 1.27-1.39 against 1.24. It was dropped. The load on sibling threads may have
  hidden a gain, so this is worth repeating on an idle core.
- Table rows are loaded whole and transposed. A prototype with gather instructions took 9.5 ns per
  Black-Scholes valuation against 6.1. Table-free kernels took 3.3, but change the bits.
- Each instruction set has its own source file and compiler options. The linker could pick an AVX
  copy of any inline function that such a file emits, so kernels are always inlined, and a test runs
  on an emulated Westmere.

## Matrices

One `dot-product` per element streams both operands from memory. A BLAS library was not an option:
its order of summation depends on the CPU, and a call cannot be preempted. An element is now one chain
of fused multiply-adds in the order of its terms. Lanes run across columns, so neither the vector
width nor the blocking changes that chain. Scheme loops over blocks of 512 x 256 x 256, and `cholesky`
halves its column range down to panels of 32.

| ms at 1,000 / 2,000 rows | Before | After | NumPy |
| --- | --- | --- | --- |
| `matrix-multiply` | 327 / 3,865 | 26 / 213 | 26 / 204 |
| `covariance-matrix` | 264 / 2,179 | 21 / 146 | 18 / 124 |
| `cholesky` | 65 / 574 | 14 / 65 | 9 / 93 |

Separate multiplications and additions would need no emulation, but halve the peak of CPUs that
execute both on their FMA units. The cost of FMA falls on CPUs from before 2013, which call the C
library's `fma` for each term. They use blocks of 24, to stay preemptible.

## Other library procedures

| ms for a million floats | Alate | NumPy | |
| --- | --- | --- | --- |
| `dot-product` | 0.23 | 0.22 | |
| `quantile` at 0.01; `median` | 6.8; 13.2 | 9.5; 12.8 | |
| `mean` | 1.43 | 0.19 | Was 1.94, with a separate scan for NaN. The compensated sum is sequential, and reordering it changes results. |
| `make-f64vector` | 1.51 | 0.25 | Not addressed. At 2,000 elements, it and `mean` match NumPy. |
| `sort` | 47 | 6.7 | Was 77, when long ranges were split by `nth_element` and not by a branchless partition. |
| `matrix-transpose` | 5.8 | 1.0 | Was 10, through boxed elements. |

## Interleaving and recorded offsets

The minimum and the median of each function were nearly equal on a loaded host, so the kernels were bound by latency. The guess was that interleaving
registers would remove that. With 2 or 4 it gained 0-15%, and at first lost up to 85% with AVX2: GCC 12 keeps a `const` struct in memory unless it has a `mutable` member.
With constant table offsets the functions were another 20-45% faster, which identified the latency: storing the indexes and reloading them as integers.
A first pass now stores the offsets of up to 256 elements. Alone, that made `exp` slower with AVX-512 (0.72); the gain needs both changes.

| ns per element, minimum of 2,000 alternating samples | AVX2 before | After | AVX-512 before | After |
| --- | --- | --- | --- | --- |
| `exp` | 0.96 | 0.72 | 0.59 | 0.50 |
| `log` | 2.04 | 1.27 | 1.06 | 0.73 |
| `cos` | 1.97 | 1.40 | 1.04 | 0.82 |
| `expt` | 5.44 | 3.48 | 2.69 | 2.01 |
| `normal-cdf` in [-3, 3] | 2.31 | 1.76 | 1.36 | 1.04 |
| `normal-quantile` | 2.76 | 1.94 | 1.66 | 1.13 |
| Philox, per block of four | 10.1 | 10.1 | 6.09 | 4.04 |

The medians are up to 50% higher. Padding table rows so that no load crosses a cache line gained nothing, and `-fschedule-insns` doubled the time of Philox.
Four products in `exp` and `log` are exact, so fusing them changes no bit.
Whole kernels gained far less on a busy host. In one paired run of CPU times, with other changes too, asian_barrier gained 8%, implied_volatility 6%,
swap_book 3% and historical_var nothing. The reason was not found.

A scalar `rng-normal!` past position 256 takes its draw from a per-thread buffer of 128, which the array functions fill: 7 ns instead of 13-21 in a loop on a busy
core. Its first version never credited a hit, so it refilled one block in 64; the tests compare only values, and did not show that.

## Sums, sorts and copies

| ms for a million floats, minima at a load of 30-70 | Before | After | NumPy |
| --- | --- | --- | --- |
| `mean` | 1.4 | 0.25 | 0.19 |
| `variance` | 2.9 | 0.49 | 1.24 |
| `sort` | 53 | 14 | 7.4 |
| `matrix-transpose` | 4.4 | 2.7-3.7 | 1.3 |
| `make-f64vector`, 500 of 2,000 | 0.38 | 0.14-0.18 | |
| `make-f64vector` and `f64vector-copy` | 1.5 | 1.5 | 0.2 |

- `mean` must keep the bits of a sequential compensated sum. A sum in lanes is within a known distance of that one before the last rounding, so it is used
  whenever both ends of the interval round alike. A bound from the sum of the magnitudes failed on a million normal variates; one from the largest prefix sum is several hundred times tighter there.
- The sort is a quicksort with a vectorized partition and a bitonic network of 16 registers. Highway's was not tried, to avoid a dependency.
- A new vector of 2 MB or more is a new mapping, which the kernel zeroes; NumPy gets the block that it has just freed. A pool of mappings was not built,
  because nothing would return its memory on an idle node.
