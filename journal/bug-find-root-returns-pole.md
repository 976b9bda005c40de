# Find root returns pole

- **Found by:** an independent model tester.
- **Symptom:** With a tolerance, `find-root` returned the pole of x³/(x - 1.1).
- **Cause:** A pole was reported only if the final magnitudes exceeded those at both bounds.
- **Fix:** After reaching the tolerance it takes one secant step. Unless that halves the magnitude, it continues to full
  precision, and reports a pole if the magnitude is 32 times that of the nearest distant samples.
- **Cost:** One more evaluation when a tolerance is given.
- **Tests:** tests/cases/tables/find_root_returns_pole.scm, tests/scheme/data/numerical_methods_test.scm
- **Failed attempt:** testing whether the midpoint's value lies between those at the ends missed the pole of exp(x)/(x - 1.1) at a tolerance of 3.
