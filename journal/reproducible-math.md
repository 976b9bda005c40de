# Reproducible transcendental functions

## Problem

A result must not depend on the node that computed it. glibc selects FMA or non-FMA variants of
`exp`, `log`, `sin`, `pow` and `erfc` at run time, and they differ in the last bit.

## Options

| Option | Outcome |
| --- | --- |
| glibc with FMA masked by `GLIBC_TUNABLES` | Rejected without measuring: the bits would still depend on each machine's glibc version. |
| SLEEF's `cinz` variants | Rejected: Debian ships only a shared library, and the executable must run alone. |
| Own kernels from IEEE basic operations | Chosen. |

Without FMA an exact product needs splitting, so the kernels spend table size on avoiding that:

- `exp`: 512 entries and a polynomial of degree 4.
- `log`: 256 reciprocals of 9 bits each, so `z * reciprocal - 1` is exact. The entries next to 1 are
  exactly 1, which removes the branch for arguments near 1 that `log(spot / strike)` would mispredict.
- `sin`, `cos`: 256 entries for the whole circle, so there is no branch on the quadrant. The cosine
  is stored as a power of two plus a remainder, which makes the leading product exact.
- `normal-cdf`: a polynomial of degree 9 for each interval of 1/16 up to 6, with no `exp`.
- `normal-quantile`: eight intervals per binade, indexed by the argument's bits. `rng-normal!` uses it,
  so each variate consumes exactly one Philox word.

## Measurements

Nanoseconds per independent call on 65,536 random arguments, best of 30 passes, beside glibc 2.36 with
FMA. The machine was shared and busy; the two `log` rows run the same instructions, so their
difference is noise.

| Function | Range | Alate | glibc |
| --- | --- | --- | --- |
| `exp` | -5 to 5 | 5.2 | 8.1 |
| `log` | 0.5 to 2 | 7.7 | 8.0 |
| `log` | 2 to 100 | 9.9 | 7.0 |
| `pow` | 0.5 to 9 | 25.6 | 22.1 |
| `sin` | 0 to 6.3 | 8.9 | 25.7 |
| `cos` | 0 to 6.3 | 9.1 | 26.0 |
| `tan` | 0 to 6.3 | 19.0 | 29.5 |
| `asin` | -1 to 1 | 18.3 | 23.7 |
| `acos` | -1 to 1 | 21.6 | 24.3 |
| `atan` | -3 to 3 | 14.6 | 16.4 |
| `atan2` | -3 to 3 | 16.9 | 32.3 |
| `normal-cdf` (`erfc`) | -4 to 4 | 8.3 | 29.5 |
| `normal-quantile` | 0 to 1 | 9.0 | |

`tests/unit/math` checks the error bounds of `src/math/functions.h` against MPFR, and a checksum of the
result bits both natively and under `qemu-x86_64 -cpu Westmere`.
