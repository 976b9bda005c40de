# A batch dropped derivatives that are NaN or errors

- **Found by:** a model tester. The tests for the fix found the last two symptoms.
- **Symptom:** `expt` of a negative base omitted the exponent's term instead of raising, and `(atan 0.0 0.0)` had the derivative 0 instead of NaN. So had `(- (sqrt x) (sqrt (* x 4.0)))` at 0, and any input whose adjoint was NaN.
- **Cause:** A batch had its own formulas, and took each NaN for 0.
- **Fix:** See [batch-derivative-rules.md](batch-derivative-rules.md).
- **Test:** `tests/cases/language/vectorized_expt_drops_derivative_of_exponent.scm`, and `tests/integration/test_batch_derivatives.py`
