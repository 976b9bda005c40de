# A task could not write a binding that was its parameter's initial value

- **Found by:** A model tester, in [the fix for captured bindings](bug-task-splits-captured-parameter-value.md).
- **Symptom:** A write to a workspace raised, although the task reached it only through the binding.
- **Cause:** The captured parameter holds its initial value, which therefore counted as captured.
- **Fix:** The search for common objects leaves out the initial value of a bound parameter.
- **Test:** The case `task_cannot_write_binding_that_is_default_of_parameter`.
