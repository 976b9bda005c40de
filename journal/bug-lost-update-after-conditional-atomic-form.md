# The result of an atomic form in a conditional was no read

- **Found by:** An independent model tester.
- **Symptom:** After `(let ((new (if c (box-add! b 1) ...))) ...)`, a store through a setter overwrote an update with no
  error.
- **Cause:** The compiler marked a result as used only if the form was a direct operand.
- **Fix:** A use extends to the tail positions of conditionals, sequences and binding forms.
- **Cost:** None.
- **Limits:** An atomic form that is called through `apply` is not recognized.
- **Test:** The case `lost_update_after_conditional_atomic_form` in `tests/cases`.
