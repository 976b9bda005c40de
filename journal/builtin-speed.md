# Speed of the built-in procedures

`bench/builtins/run.py` times each family at 2,000, 20,000 and 200,000 elements beside Chez Scheme. Nothing was
quadratic. These were the worst cases; figures are median nanoseconds per element from three alternating runs
on a dedicated AMD EPYC virtual machine.

| Case | Cause | Change | Before | After | Chez |
| --- | --- | --- | --- | --- | --- |
| `map`, 200,000 | Recursion overflowed the stack into the heap | A loop and `reverse` | 62 | 7.1 | 8.4 |
| Ratios, 20,000 | GMP allocated for each operation | 64-bit cross-multiplication | 283 | 48 | 84 |
| A 64-bit congruential generator, 20,000 | GMP's fixed cost | 128-bit arithmetic up to two limbs | 152 | 37 | 101 |
| `member` on short lists, 20,000 | Setting up the cycle-safe comparison | Compare up to eight atoms first | 11.4 | 3.5 | 18 |

## Three versions of `map`

Nanoseconds per element, the best of 45 on the shared machine:

| Length | 3 | 10 | 1,000 | 200,000 | 1,000,000 |
| --- | --- | --- | --- | --- | --- |
| Recursion | 2.1 | 1.5 | 2.8 | 34 | 42 |
| Recursion to depth 2,000, then a loop | 2.9 | 2.3 | 4.7 | 4.9 | 19 |
| A loop and `reverse` (chosen) | 3.0 | 2.4 | 3.1 | 5.1 | 19 |

The hybrid was expected to win at every length, but was no faster than the loop. The loop costs short lists
0.9 ns per element. Appending with `set-cdr!` is not allowed, because a continuation may re-enter `map`.

## Limits

GMP cannot be preempted. With the first limit of 2^25 bits, a `gcd` held a worker for 9.2 s and `number->string` for 1.8 s (shared
machine). The limit is now 2^24 bits, and 2^21 for a `gcd` or ratio. Printing a 60-level shared list took 9.4 s to reach the
first output limit of 512 MiB, which is now 128 MiB.

Sorting, linear algebra and CSV are split into steps. `equal?`, printing and the linear primitives are single calls
that charge fuel.
