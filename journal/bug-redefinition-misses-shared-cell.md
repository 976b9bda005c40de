# `define` silently missed a procedure in a shared cell

- **Found by:** An independent model tester.
- **Symptom:** After a map had used a variable with a list of procedures, they ignored later definitions, also in the owner.
- **Cause:** Storing in a shared cell is a send, and a sent closure keeps its definitions, because other processes may be running it.
- **Fix:** The cell is left alone, so running processes keep their definitions. The defining process gets an error when it reads or sends the cell
  while it has such a procedure. Three promises conflict otherwise: a running holder keeps its definitions, the owner follows `define`, and
  both read one content.
- **Cost:** The error also stops a program that would only have used the content's data, and a registry that can only grow must be created again.
  In a process that has made such a definition, each send traverses the value once more, and so does the first read of each content with a
  procedure. `freeze` copies definitions instead of using a snapshot.
- **Failed attempts:** A warning alone left the wrong answer. Raising in `define` would refuse one that is followed by a store. Giving the defining
  process an updated copy, and storing that if no other process could observe it, passed the case, but a second model tester broke it in several ways:
  the copy split records that two cells shared, `box-cas!` never matched it, it missed writes to redefined data, a process that a task had spawned
  saw the store, a forced promise ran again, and reading a queue became quadratic. It was undone.
- **Still open:** A `cons` onto an outdated registry does not clear the error. Clearing it would give the owner the old definitions. Updating the
  older procedures in that store would change them for running processes: a worker that shares a queue would run the thunks that were stored before
  and after a `define` with the same definition. A coded attempt updated only the procedures of the first send. It passed the case, but a worker that
  had been spawned before the `define` then computed `(2 2)` instead of `(2 1)`, so it was undone.
- **Tests:** The case `redefinition_misses_shared_cell`, and `tests/scheme/cluster/outdated_procedures_test.scm`. The second tester's cases are
  `redefinition_splits_shared_records`, `redefinition_fails_every_box_cas`, `redefined_data_is_stale_in_shared_cell`,
  `redefinition_reaches_process_of_task`, `redefinition_forces_stored_promise_again` and `redefinition_makes_queue_quadratic`.
  `redefinition_blocks_private_variable` is an expected failure.
