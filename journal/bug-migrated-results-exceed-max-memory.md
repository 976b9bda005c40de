# The results of migrated tasks exceed `--max-memory` (open)

- **Found by:** A model tester of [the fix for their loss](bug-migrated-tasks-lose-results.md), which restored this behavior of 0.2.0.
- **Symptom:** 12,000 results of 56 KB take a node with `--max-memory=256M` to 600 MiB, or to 911 MiB if their first node pauses for 2 s.
- **Cause:** Such a result travels as an exit reason, and nothing slows the tasks while those are in transit.
- **Fix:** None was coded. The earlier limit on the backlog discarded 11,401 of those results, and reported a live node as down.
- **Test:** The expected failure `migrated_results_exceed_max_memory`.
