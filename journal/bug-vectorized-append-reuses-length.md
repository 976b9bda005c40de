# A vectorized `append` reused the length of a list that grew

- **Found by:** a model tester.
- **Symptom:** A sum over an iteration's own list was about 7,300,000 instead of 16,266,897. 0.3.0 was right.
- **Cause:** `append` called `length` as a callback that reads nothing, so the call was hoisted above the lane's stores.
- **Fix:** It uses `add_reading_callback`, which records and orders the read. See [loop-accesses.md](loop-accesses.md).
- **Test:** `tests/cases/language/vectorized_append_reuses_length_after_store.scm`, and `tests/integration/test_loop_aliasing.py`
