# `find-root` in Scheme

## Problem

C++ cannot call a Scheme procedure, so each step replayed Boost's TOMS 748 on all earlier results. A solve took 3.5 us, 8 times its Black-Scholes pricer. The floor is the pricer:
about 11 evaluations.

## Options

| Option | Verdict |
| --- | --- |
| A state machine in C++ | Linear instead of quadratic, but still one lane call per step. Estimated at 1 us. |
| Another algorithm, such as Brent's | It changes results that users have stored. |
| Boost's steps in Scheme, with one call site for the function | Chosen. The loop compiler runs 8 searches per register. |

`lib/tables/root_search.scm` has only the regular case. It hands its results to the replay, without evaluating anything again, if an argument is not strictly inside the bracket,
the search ends at a tolerance, a pole is possible, a value has a derivative, or 60 steps have passed ([now 9,000](bug-find-root-slow-near-zero.md)). The first step stays in C++, because stored continuations fix the frames of `find-root`.

| ms, on a shared Xeon | Before | After |
| --- | ---: | ---: |
| 20,000 implied volatilities | 47.8 | 10.1-12.6 |
| Curve bootstraps | 51.2 | 14.6 |

40,000 searches over 10 kinds of function, with poles, steps and scales from 1e-305 to 1e300, had the same arguments, roots and errors as before.
A Boost release that changes its steps would make the two differ. `numerical_methods_test.scm` compares them.
