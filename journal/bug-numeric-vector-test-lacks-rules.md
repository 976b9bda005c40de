# The test for numeric vectors had no derivative rule and no intrinsic

- **Found by:** CI, before any release.
- **Symptom:** The matrix procedures raised for a differentiated f64vector, and a loop around `matrix-multiply` was no longer vectorized.
- **Cause:** `%sequence?` began to call the new `%numeric-vector?` instead of `f64vector?`. Only the latter was known to the gradient and to the vectorizer.
- **Fix:** It has both now. Testing `f64vector?` first in Scheme would have left lists on the unvectorized path, and changed the library's frames.
- **Tests:** `tests/scheme/gradient/rules_test.scm`, `test_operation_leaves_its_loop_vectorized`
