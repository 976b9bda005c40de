# A procedure in a list that a task had frozen followed later definitions

- **Found by:** A model tester.
- **Symptom:** Stored in a shared box, it used a redefined callee.
- **Cause:** `freeze` referred to the snapshot of a received procedure, unless that was the root.
- **Fix:** `freeze` copies every segment that may reach a stamp, and removes the stamps. [The design](copies-and-changes-of-definitions.md).
- **Test:** The case `procedure_frozen_in_task_list_follows_define`, and `tests/integration/test_rebinding.py`.
