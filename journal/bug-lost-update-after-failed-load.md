# A failed `load` made a checked store atomic

- **Found by:** A model tester of [an earlier fix](bug-lost-update-after-redefinition-of-operand.md), which caused it.
- **Symptom:** A file raised before it redefined an operand's callee as a constant. The old callee still read the cell, and six doublings gave 7. Ctrl-C did the same.
- **Cause:** Existing forms are compiled again for the new summaries before the definitions run.
- **Fix:** That happens only if an atomic update of the form becomes a checked store.
- **Cost:** A checked store stays checked until its own procedure is defined again, as before the earlier fix.
- **Test:** `lost_update_after_failed_load`.

## An update that is entered after the `load`

- **Cause:** A variable gets the summaries of a definition when that is compiled, and kept them if it never ran.
- **Fix:** `PendingSummaries` keeps the previous summaries of a bound variable until a definition of it runs. The next input of the REPL restores the
  others, and compiles the stores again that then need a check. If a continuation resumes the file, its summaries return.
- **Cost:** One copy of the summaries for each redefinition. An update that is entered between a failed and a successful `load` is now like one that
  was entered before both, so it [stays checked](bug-reverted-operand-keeps-checked-store.md) if the old callee depended on the cell.
  It then raises after a conflict if the new callee also reads the cell, but only to print it. That update was atomic.
- **Failed attempt:** `restore_failed_exports` also copied the summaries of the earlier version to each restored export. It was removed after it compiled, without a run:
  those summaries name the earlier version's variables, so they would hide a dependence that the failed version's summaries show.
- **Still open:** Six doublings give 7 if `eval` compiles the update in the input that caught the error, where a file may still be running; after a failed `import`;
  and if a later `define` makes a callee of the restored procedure read the cell. A name that the file defined once keeps the summaries of its last definition there.
- **Tests:** `lost_update_entered_after_failed_load`, `failed_load_keeps_callee_summaries`; `lost_update_evaluated_after_failed_load` is an expected failure.
