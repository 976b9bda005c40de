# The gradient of a flat curve crashed the node

- **Found by:** a model tester.
- **Symptom:** SIGSEGV in 10 of 10 runs, when a loop of 10,000 iterations stored one differentiated number.
- **Cause:** A batch without columns may have 16,384 iterations, and the sweep has a buffer for 512. The random pricers had too few iterations to show it.
- **Fix:** The rows of a derivative count as columns, and the recorder checks the length.
- **Test:** `tests/cases/language/gradient_of_flat_curve_overflows_stack_buffer.scm`, and `tests/integration/test_batch_derivatives.py`
