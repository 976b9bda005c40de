# The put of a superseded task undid a drop

- **Found by:** An independent model tester.
- **Symptom:** Dropped datasets existed again after a paused machine resumed.
- **Cause:** The paused node was caller and coordinator, and confirmed the put to itself.
- **Fix:** See [killed-put-undoes-drop](bug-killed-put-undoes-drop.md).
- **Cost:** None.
- **Test:** `tests/cases/datasets/rerun_task_put_undoes_drop.py`.
