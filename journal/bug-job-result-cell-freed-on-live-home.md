# A cell in a job's result was freed while its home was up

- **Found by:** an independent model tester.
- **Symptom:** after the other nodes had been restarted one at a time, `unbox` of the result raised node-down.
- **Cause:** the runner and one random server held the references, and a holder that stopped was never replaced.
- **Fix:** the homes of the objects hold them too, and a holder whose partner stops selects another.
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_result_cell_freed_on_live_home.py`.
