# Numerical methods, JSON and .npy

Problem: analysts left the product to solve, fit, calibrate or exchange arrays. Results must have the same bits on every CPU.

- **Eigen** is in one translation unit, with `EIGEN_DONT_VECTORIZE`, `EIGEN_NO_CPUID` and fixed cache sizes; the build already disables
  FMA contraction. A solve (300), a fit (500 × 100) and an eigendecomposition (120) gave one checksum natively and under QEMU as
  Nehalem and EPYC. The cost of scalar code was not measured.
- **Singularity** is tested after scaling by powers of two, so a diagonal of 1e-200 and 1e200 is solved. A rank-deficient fit raises; NumPy's
  minimum-norm answer would hide a duplicated regressor.
- **Cancellation.** Eigen has no hook for it, and the node collector waits for a call, so the size is limited as for bignums.
- **Root finding.** A built-in cannot call a Scheme procedure. Rather than write Brent's method in Scheme, each step replays Boost's
  TOMS 748 on the recorded results. That is quadratic in a step count that is usually near 10, and the function may block, raise or migrate.
- **Splines.** Boost 1.81 has no natural spline on unequal intervals, so the tridiagonal solve is ours.
- **JSON** uses nlohmann's SAX interface: its DOM rounds integers above 64 bits and is outside the heap's limit. The parser treats a null
  byte as the end of the input, so that is checked first.
- **SciPy is not a test dependency.** Installing Debian's python3-scipy requires Boost 1.74, which conflicts with 1.81. The tests hold
  values recorded from an unpacked SciPy 1.10.1. One comparison with it gave: 1,024 Sobol points in 3,667 dimensions equal; a spline
  of 200 knots within 2.3e-16 at 1,000 points; 1,000 roots within 6.7e-16 of `brentq`.
