# Cholesky singular matrix

- **Found by:** an independent model tester.
- **Symptom:** `(cholesky '((2 2) (2 2)))` returned a factor with the pivot 1.9e-8, and an infinite diagonal was accepted.
- **Cause:** The kernel tested only `pivot > 0`, and rounding can leave a singular matrix a small positive pivot.
- **Fix:** After factoring, two steps of inverse iteration estimate the least eigenvalue of the matrix scaled to a unit diagonal. Below 2n
  machine epsilons it raises. A tolerance on each pivot was rejected: for a spread of two correlated series, the pivot's error far exceeds
  epsilon times its own variance.
- **Cost:** About 5n² operations after n³/3. A matrix that is singular within rounding error now raises.
- **Tests:** tests/cases/tables/cholesky_singular_matrix.scm, tests/scheme/data/numerical_methods_test.scm
- **Failed attempt:** the estimate alone refused ill-conditioned integer matrices whose factors are exact. Those are now accepted.
