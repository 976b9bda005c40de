# A job kept a record of every finished task

- **Found by:** an independent model tester.
- **Symptom:** a job without effects whose tasks awaited a captured task grew by 0.5 KB per task on each node.
- **Cause:** the delegate of `await` was a remote process of the attempt, which was therefore kept until the job obtained its claim.
- **Fix:** `await` no longer spawns. See [bug-await-not-applied-after-effect.md](bug-await-not-applied-after-effect.md). A task that itself
  spawns on another node is still recorded until its job has an effect or ends.
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_leaks_finished_tasks.py`.
