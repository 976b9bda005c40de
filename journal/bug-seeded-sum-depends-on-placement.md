# A seeded sum depended on placement

- **Found by:** an independent model tester.
- **Symptom:** 30 runs of one seeded `parallel-sum` whose tasks awaited a captured task gave several sums.
- **Cause:** `await` spawned a delegate only away from the task's home, and a spawn advances the child seed and the lineage.
- **Fix:** `await` no longer spawns. See [bug-await-not-applied-after-effect.md](bug-await-not-applied-after-effect.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/seeded_sum_depends_on_placement.py`.
