# A vectorized `append` copied its last list

- **Found by:** a model tester.
- **Symptom:** A `set-car!` into the tail of the result had no effect on it: about 22,570,000 instead of 15,400,052. 0.3.0 was right.
- **Cause:** The copy of the pairs counted as a search, which excludes only postponed stores, and not those into a lane's own objects.
- **Fix:** It is an `Access` of the kind `kCopy`, so such a loop calls the real `append`. See [loop-accesses.md](loop-accesses.md).
- **Test:** `tests/cases/language/vectorized_append_copies_its_last_list.scm`, and `tests/integration/test_loop_aliasing.py`
