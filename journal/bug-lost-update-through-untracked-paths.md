# Reads are not followed on several paths (partly open)

- **Found by:** A tester, which is a model.
- **Symptom:** A stale value overwrote a newer content with no error.
- **Cause and fix,** by the suffix of each `lost_update_through_` case:
  - `exit_reason`: `process-exit` attached no reads. Its reason is now a carrier, which the receiver of the `down` or `exit` message removes.
  - `nested_capture`: a task did not pass on inherited reads. It does if the inner task captures a variable that may depend on a read.
    Passing them for every captured variable caused a false conflict.
  - `inherited_parameter`: an enclosing `parameterize`, or a test of the stored cell, now counts as a capture.
  - `nested_mutation`, `private_box`: a mutation now also marks the variables that the data was taken from, and a box that cannot be sent counts as data.
  - Without cases of their own: assigned parameters, and `(apply parallel-map procedure lists)`, are followed too; see `dependent_stores_test.scm`.
- **Cost:** Each received list is compared with `down` and `exit`.
- **Later fixes,** by path of the case `lost_update_through_indirect_paths`. `procedure_value_reads_test.scm` has variants, and correct programs of the same shapes.
  - A `case-lambda` had no summary. It has one per clause, which the argument count selects. As a value, it gets the entries that all possible clauses take.
  - `async`, `spawn` and the maps are recognized through `apply`, and an `if` of which both arms are one.
  - `guarded_thunks.cpp` follows a test into an awaited `lambda`. It omits one that follows a store, a call of a procedure that is no built-in, a message
    or a task in the branch, because a sequence of tasks that each store a status is correct.
  - A caller passes the reads of its `parameterize` to a callee whose task stores that parameter.
  - A capture carries the unshared reads of the boxes in a list or vector that its initializer loops over.
  - A message carries the reads of a thunk that a callee only calls.
  - `lost_update_through_later_setter_value`: a file that has `eval` and quotes a store instruments its calls of procedure values. Such a call also did not
    pass a read from before the first send of a box that is one of its arguments.
- **Cost of those:** The code, and so the digest, of a procedure with one of these shapes changes.
- **Open,** in the expected failure `lost_update_through_untracked_paths`. Each attempt was coded, run and undone:
  - A `box-cas!` test. The attempt logged a successful `box-cas!` as a read. A worker that claims a state with `box-cas!`, sees another process cancel it, and
    resets it then raised. The path still failed too, as its box is not shared yet.
  - A received message, after a second read by the receiver. The case's path has this cause as well as the one that is fixed. The attempt counted `recv` as a read of the
    variables that it binds, which fixed the path. A coordinator that receives `(result value old)`, prints the cell and stores `value` then raised, because a
    message has one set of reads for all of its parts, and reading the cell no longer allowed an overwrite.
  - `min` and `max` through a parameter or a loop variable: `bug-monotonic-bound-in-loop-raises.md`.
  - `async` as the argument before a `lambda`: `bug-sequential-map-discards-inherited-reads.md`.
  - A thunk after a message or a task in its branch: `bug-guarded-thunk-rejects-store-after-own-tasks.md`.
  - A top-level alias of `async` or of a map: `bug-redefined-map-alias-discards-inherited-reads.md`.
  - A test around a thunk that is an argument, is named, or calls or follows a top-level procedure: `bug-redefined-callee-receives-wrapped-thunk.md`.
  - A setter that a later REPL input creates, in `lost_update_through_later_repl_setter`: `bug-repl-and-file-compile-different-procedure.md`.
- **Also not followed:**
  - An operand of `+` or `-` that is a parameter. With the rule of `min` and `max`, a single consumer's `(add-pending! (- (min pending 10)))` raised.
    The result of such a form includes the other process's update. The expected failure is `lost_update_through_added_parameter`.
  - A setter value that is created after a file with its caller was loaded, or whose caller at the REPL reads only through a getter. No attempt was coded: instrumenting
    every call of a procedure value would change the digests of most higher-order procedures.
  - A read before the first send, followed by a second read, if neither the cell nor the setter is named in the call of the setter value.
