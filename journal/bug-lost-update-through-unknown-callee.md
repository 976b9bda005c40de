# Updates are lost on paths that the compiler does not follow (open)

- **Found by:** Models that wrote and reviewed the fix for [arguments](bug-lost-update-through-argument.md).
- **Symptom:** A stale value overwrites a newer one with no error. 0.2.0 does not follow these paths either.
- **Cause:** Reads are passed according to a summary of the callee, by parameter index. A procedure value, a promise and a procedure that is not defined yet
  have no summary, and a rest parameter has no index. Of several forwarded arguments, only the first that has read the cell is checked.
- **Failed attempts:** Checking every forwarded argument made [a correct accumulator raise](bug-accumulator-with-setter-causes-false-conflict.md).
- **Not attempted:** Following rest parameters. Passing reads at every call of an unknown procedure, which could not exclude the reads that are only printed.
- **Test:** The expected failures `lost_update_through_procedure_value`, `lost_update_through_rest_parameter`, `lost_update_through_later_definition`,
  `lost_update_through_forwarded_arguments` and `lost_update_through_forced_promise`. `lost_update_through_raised_value` passes.
