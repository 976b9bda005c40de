# A lane call missed a claimed store

- **Found by:** a model tester.
- **Symptom:** `median` of a book, after an inner loop had shocked its prices, returned the old median for 199,462 of 200,000 books. 0.3.0 was right.
- **Cause:** The claimed types joined the write set after an attempt, which was repeated only if they were new in that attempt. They were not, if the previous one had been repeated for a loop variable.
- **Fix:** The write set is one of the assumptions that are compared as a whole. See [loop-accesses.md](loop-accesses.md).
- **Test:** `tests/cases/language/lane_call_misses_claimed_store.scm`, and `tests/integration/test_loop_aliasing.py`
