# A large binding with a captured part was copied for each task

- **Found by:** A model tester, in [the fix for captured bindings](bug-task-splits-captured-parameter-value.md).
- **Symptom:** An `async` took 80 to 130 ms in place of 0.2 ms.
- **Cause:** The binding was rebuilt before the send could move its large part into a segment, so the original never moved.
- **Fix:** It moves first. If the captured object is then in one segment with other parts of the binding, those are read-only in the task too.
- **Test:** `bench/speed/large_binding_with_captured_part_is_copied_per_task.scm`.
