# Parts of a map survive a caller that stays unreachable

- **Found by:** A model tester of [the fix for long partitions](bug-long-partition-kills-rerun-of-idempotent-task.md).
- **Symptom:** 330 s after the machine of a map's caller was cut off, these still ran: the processes of `idempotent` tasks on other nodes, `idempotent` tasks that had migrated,
  and any task whose first effect was `migrate!`.
- **Cause:** The first two are the cost of that fix, which issues no fence for an `idempotent` task. The third is older, and was not traced.
- **Fix:** None was coded. A fence would have to name one attempt. The earlier fix stays, because without it the job fails.
- **Tests:** The expected failures `idempotent_task_children_survive_lost_caller`, `migrated_idempotent_task_survives_lost_caller` and `migrated_task_survives_lost_caller`.
- **Later:** [Scopes](scopes.md) fixed it.
