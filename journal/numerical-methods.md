# Numerical methods, JSON and .npy

Problem: analysts left the product to solve, fit, calibrate or exchange arrays. Results must have the same bits on every CPU.

- **Eigen** is in one translation unit, with `EIGEN_DONT_VECTORIZE`, `EIGEN_NO_CPUID` and fixed cache sizes; the build already disables
  FMA contraction. A solve (300), a fit (500 × 100) and an eigendecomposition (120) gave one checksum natively and under QEMU as
  Nehalem and EPYC. The cost of scalar code was not measured.
- **Singularity** is tested after scaling by powers of two, so a diagonal of 1e-200 and 1e200 is solved. A rank-deficient fit raises; NumPy's
  minimum-norm answer would hide a duplicated regressor.
- **Cancellation.** Eigen has no hook for it, and the node collector waits for a call, so the size is limited as for bignums. See below for the solvers that have since replaced it.
- **Root finding.** A built-in cannot call a Scheme procedure. Rather than write Brent's method in Scheme, each step replays Boost's
  TOMS 748 on the recorded results. That is quadratic in a step count that is usually near 10, and the function may block, raise or migrate.
- **Splines.** Boost 1.81 has no natural spline on unequal intervals, so the tridiagonal solve is ours.
- **JSON** uses nlohmann's SAX interface: its DOM rounds integers above 64 bits and is outside the heap's limit. The parser treats a null
  byte as the end of the input, so that is checked first.
- **SciPy is not a test dependency.** Installing Debian's python3-scipy requires Boost 1.74, which conflicts with 1.81. The tests hold
  values recorded from an unpacked SciPy 1.10.1. One comparison with it gave: 1,024 Sobol points in 3,667 dimensions equal; a spline
  of 200 knots within 2.3e-16 at 1,000 points; 1,000 roots within 6.7e-16 of `brentq`.

## Eigenproblems and least squares

Eigen's scalar code took 11 times as long as NumPy for an eigenproblem of order 1,500, could not be preempted, and so had a size limit. Its vector code sums in an order that depends
on the CPU. Both solvers are now ours, with their whole state in one f64vector, and advance in steps of under a millisecond.

- **Reproducible without reductions.** The eigenvectors are stored in strips of 32 columns, so a lane is a column and no sum crosses lanes. The two real dot products keep 8 partial sums on every CPU.
- **Tridiagonalization** applies one reflection and multiplies by the next in the same pass over the lower triangle.
- **Implicit QL** records 32 sweeps, and applies them to tiles of 64 rows in the L1 cache. Divide and conquer would save about a third of the time, for several times the code.
- **Least squares** reflects 128 rows at a time into a triangle. Eigen's pivoted QR then decides the rank of that triangle, as it did for the whole matrix.

One run each on a loaded Xeon, in ms; NumPy has one thread.

| Problem | Before | After | NumPy |
| --- | --- | --- | --- |
| Eigenpairs, order 30 | 0.14 | 0.09 | 0.18 |
| Order 300 | 75 | 17 | 13 |
| Order 1,500 | 9,800 | 1,940 | 870 |
| Least squares, 10,000 x 4 | 3.4 | 1.7 | 0.43 |
| 100,000 x 10 | 53 | 25 | 17 |
| 20,000 x 100 | 238 | 66 | 124 |
| 5,000 x 500 | 1,200 | 365 | 213 |

Narrow problems spend their time on one f64vector per row. The layouts of library frames are part of the stored format, which is why `symmetric-eigen` keeps its sequence of calls.
