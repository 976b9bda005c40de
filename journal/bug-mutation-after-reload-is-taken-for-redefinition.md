# A write to data was taken for a redefinition

- **Found by:** A model tester.
- **Symptom:** After a source was evaluated twice, `vector-set!` made a read of a new box raise.
- **Cause:** [An earlier fix](bug-redefinition-misses-procedure-stored-by-task.md) took a copy for outdated if its hash was that of a replaced value
  and not that of the current one.
- **Fix:** A younger copy is outdated only if no write can explain the difference: the current value is unsent or immutable, or is another cell or
  other code.
- **Cost:** A read of a remote cell misses redefined mutable data once the new data has been sent. The `define` still warns.
- **Later:** [Another fix](bug-redefinition-misses-remote-box.md) covers `redefinition_misses_sent_mutable_data`, and lists what remains.
- **Test:** `tests/cases/values/mutation_after_reload_is_taken_for_redefinition.py`.
