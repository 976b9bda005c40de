# Updates were lost on paths that the compiler did not follow

- **Found by:** Models that wrote and reviewed the fix for [arguments](bug-lost-update-through-argument.md).
- **Symptom:** A stale value overwrote a newer one with no error.
- **Cause:** Where the compiler had no summary, it assumed no dependence: for a procedure value, a procedure that is not defined yet, a rest list, a promise and a
  loop variable. Forwarded reads were one list, of which only the first that had read the cell was checked.
- **Fix:**
  - An unknown callee counts as a setter of every argument. At run time, the callee's code says which parameters take reads, which also covers rest lists and `apply`.
    Calls of procedure values are instrumented only once the program has a setter that can be a value.
  - Forwarded reads are one chain per path, and each chain is checked.
  - A capture carries the reads of an unknown callee or a promise. A sent loop variable has a shadow variable, so a retry loop that reads again succeeds.
- **Cost:** An instrumented call takes up to about 6 ns more in a tight loop, measured on a loaded machine. A store on these paths now raises wherever the same
  store through a named setter would, also if the argument's stale read was only printed.
- **Failed attempts:** Checking every forwarded argument made [a correct accumulator raise](bug-accumulator-with-setter-causes-false-conflict.md).
  Giving a plain message the reads of an unknown callee made a plain write raise after a generic worker's `(send parent (thunk))`, in `lost_updates_test.scm`.
- **Rejected:** Checking the oldest read at run time, without the caller's help. It rejects reading, running tasks, reading again and storing.
- **Remaining limits:** See docs/shared-cells.md. Only the last read is checked there.
- **Test:** The cases `lost_update_through_procedure_value`, `lost_update_through_rest_parameter`, `lost_update_through_later_definition`,
  `lost_update_through_forwarded_arguments`, `lost_update_through_forced_promise` and `lost_update_through_loop_variable`, and
  `tests/scheme/cluster/indirect_reads_test.scm`.
