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
- **Open:** The paths of the expected failures `lost_update_through_untracked_paths` and `lost_update_through_later_setter_value`. No fix of them was coded. Each needs its own rule in the compiler,
  because values carry no reads at run time.
