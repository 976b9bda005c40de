# Slow built-in and library procedures in scalar code

## Problem

Four kernels of the [third held-out set](held-out-kernels-3.md) spent their time outside compiled loops. A profile of those, and 230 one-line idioms at 2,000 and 100,000 elements, showed
three causes: accessors of numeric vectors that called C++, conversions between containers in `lib/tables`, and the grouping of rows. **The third set guided this, so it is no longer held out.**

Times are from a shared Zen 5 at a load of 70 to 130. Kernels ran in pairs on one CPU, three times, since separate runs differ by a factor of two. Idioms are single runs.

## Library procedures

The call sites of a library procedure are part of the stored format, so `matrix-multiply` cannot gain an early return.

| Option | Verdict |
| --- | --- |
| Replace each callee with a faster one of the same shape | The earlier method. It leaves one pass and one temporary per step, and each new built-in needs a stored name and a derivative rule. |
| Rename the procedure, and redirect its stored frames when they are read | Not built: it changes the stored format for a gain in speed. |
| A C++ shortcut that native code calls on entry | Chosen. The bytecode is unchanged, and the interpreter is the oracle. Errors and rare inputs stay in Scheme. |

A shortcut at the call site would have missed a caller that runs only a few times. So it is at the entry, and such a procedure is compiled on its first call.
Lane calls and the profiler still run the bytecode.

| Idiom | Before | After |
| --- | ---: | ---: |
| `matrix-multiply` of 3 x 3 lists, and by a list | 500-1,100 ns; 87-163 | 160; 57 |
| `matrix-transpose` of 3 x 3 lists, and per element of 400 x 5 | 150-270; 7.5-15 | 30; 1.5 |
| `least-squares`, per element of 400 x 5 | 19-27 | 8 |
| `linear-solve`, 3 x 3, now mostly Eigen's estimate of the condition | 1,130-2,030 | 630 |
| `column-sum` per element of an f64vector | 2.5-4 | 1 |

Returning `std::optional` of a three-word view cost a third of a small product, probably for failed store forwarding. A sentinel length took it from 230 to 160 ns.
A shortcut for `concatenate` was never called, because the optimizer inlines that procedure, and was removed.

## Other changes

| Change | Program | Before | After |
| --- | --- | ---: | ---: |
| Inline accessors for every numeric vector | `interbank_clearing`, loops off | 30.1, 28.7, 29.1 ms | 13.6, 14.0, 14.2 |
| Dense integer keys are numbered without hashing; other keys hash inline; `column-sum` | `brinson_attribution` | 6.0, 7.1, 6.4 | 3.7, 4.0, 3.7 |
| The matrix shortcuts, and a loop for vectors of floats in the statistics | `fama_macbeth` | 15.7, 9.6, 15.6 | 7.6, 5.7, 7.8 |
| The shortcut of `interpolate` | A curve that changes in each iteration | 8.0, 9.6, 8.7 | 3.9, 4.5, 4.5 |
| Inline `bit-count`, `integer-length` and `bitwise-not` | Gray code indexes | 20.4, 20.4, 22.2 | 1.5, 1.5, 1.5 |
| YYYY-MM-DD is read in place | `year-fraction` | 7.9, 8.3, 8.2 | 2.6, 2.5, 2.4 |
| The fingerprint of a list of atoms needs no copy, and a few caches are found by a scan (10% alone) | A memoized lattice | 8.4, 14.4, 15.7 | 5.0, 8.3, 8.9 |
| Inline `append`, `list?`, `last-pair`, `list-tail` and `cons*` | `append` of 10 elements | 25 ns | 8.5 |

## What remains

- A third of `brinson_attribution` scatters six columns into 1,300 groups, at 2.4 ns per cell. Omitting the fill of the groups was slower, since the fill loads their lines in order.
  The twin makes one pass and no groups, which `table-aggregate` cannot do for an arbitrary procedure.
- A sort with a lambda takes 45 ns per element at 2,000, and 230 at 100,000, for cache misses on the keys. Sorting by key needs to know the key.
- A hash lookup takes 10 ns, mostly for the mispredicted length of its chain, so inline code was not written.
