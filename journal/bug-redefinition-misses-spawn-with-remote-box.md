# A spawned process called an outdated procedure in a remote box

- **Found by:** A model developer.
- **Symptom:** After a `define`, a new process got the old result of a procedure that a task had stored.
- **Cause:** Only tasks got the fingerprints of the replaced definitions.
- **Fix:** The child gets them too, and reads each such box before its thunk. It keeps a check only for a box that is outdated then, because a later `define` may restore a replaced value.
- **Cost:** After such a `define`, the child starts one remote read per box later, and waits for a paused node. `spawn` itself does not wait. The child's own children are not checked.
- **Tests:** The case `redefinition_misses_spawn_with_remote_box`, and `tests/scheme/cluster/outdated_procedures_test.scm`.
- **Still open:** `redefinition_misses_message_with_remote_box`. A message has no field for the fingerprints; no fix was attempted.
