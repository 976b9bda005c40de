# After a redefinition, each task visited every box that it captures

- **Found by:** A model tester.
- **Symptom:** 500 tasks that capture 50,000 boxes took 7.5 s instead of 0.01 s.
- **Cause:** [An earlier fix](bug-redefinition-misses-procedure-stored-by-task.md) checked the cells of a large segment at each send.
- **Fix:** The result is cached until a definition, or until a cell of the node gets a content that may reach an environment or a cell.
- **Cost:** Once a process of the node checks its sends, each store scans the new segments of its content.
- **Test:** `tests/cases/values/redefinition_slows_tasks_with_many_boxes.py`, and `tests/scheme/cluster/outdated_procedures_test.scm`.
