# An empty vector has the wrong type in native code

- **Found by:** a model, with random calls of library procedures in both tiers.
- **Symptom:** in a hot procedure, `(vector? (vector))` could be `#f`, so `(column-sum (vector))` raised.
- **Cause:** the compiler takes the type of a new object from its sample. The sample of an object without slots had one word, which jemalloc aligns to only 8 bytes,
  so its address changed the tag.
- **Fix:** a sample has at least two words.
- **Cost:** none.
- **Tests:** tests/scheme/hot_code_test.scm, tests/integration/random_programs.py, tests/integration/random_library_calls.py
