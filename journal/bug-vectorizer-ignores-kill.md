# Vectorizer ignores kill

- **Found by:** an independent model tester.
- **Symptom:** Compiling a loop with a `cond` of 4,000 clauses took 16-27 s, and could not be killed.
- **Cause:** `unite_predicates` is cubic in the number of paths that it merges.
- **Fix:** A loop that merges over 512 paths stays scalar.
- **Cost:** Such loops are not vectorized.
- **Tests:** tests/cases/language/vectorizer_ignores_kill.scm
