# Redefinition misses large vector

- **Found by:** an independent model tester.
- **Symptom:** Closures in a large vector that had been sent kept a redefined built-in.
- **Cause:** The search for closures skipped the shared space, where such a vector is a copy-on-write segment.
- **Fix:** It enters those segments, and takes a private copy of one that has such a closure.
- **Cost:** That copy, once.
- **Tests:** tests/cases/language/redefinition_misses_large_vector.py
