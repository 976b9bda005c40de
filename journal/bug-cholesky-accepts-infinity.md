# Cholesky accepts infinity

- **Found by:** an independent model tester.
- **Symptom:** `cholesky` accepted an infinite diagonal, and an asymmetric matrix with a diagonal of 1e160.
- **Cause:** There was no test for infinities, and the tolerance of the symmetry check overflowed.
- **Fix:** See bug-cholesky-singular-matrix.md. The tolerance takes each square root before it multiplies.
- **Cost:** None.
- **Tests:** tests/cases/tables/cholesky_accepts_infinity.scm
