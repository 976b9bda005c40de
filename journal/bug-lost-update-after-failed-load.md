# A failed `load` made a checked store atomic

- **Found by:** A model tester of [an earlier fix](bug-lost-update-after-redefinition-of-operand.md), which caused it.
- **Symptom:** A file raised before it redefined an operand's callee as a constant. The old callee still read the cell, and six doublings gave 7. Ctrl-C did the same.
- **Cause:** Existing forms are compiled again for the new summaries before the definitions run.
- **Fix:** That happens only if an atomic update of the form becomes a checked store.
- **Cost:** A checked store stays checked until its own procedure is defined again, as before the earlier fix. A form that is compiled after the failed `load`, also because
  another of its stores needs a check, still uses the summaries of the definitions that did not run.
- **Still open:** So the case loses its updates if `accrue!` is defined after the `load`, as it did before the earlier fix. No fix was attempted.
- **Test:** `lost_update_after_failed_load`; `lost_update_entered_after_failed_load` is an expected failure.
