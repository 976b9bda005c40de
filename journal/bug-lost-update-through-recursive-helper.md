# A recursive helper lost an update

- **Found by:** A model tester of [an optimization](bug-sent-parameter-slows-every-call.md), which caused it.
- **Symptom:** A stale value overwrote a newer one if the helper called itself before it stored the value.
- **Cause:** The caller tested only the first box for sharing, and a recursive call passed no reads to a task.
- **Fix:** The test applies only to a setter that calls nothing but built-ins. A recursion forwards the reads of a parameter that it passes on unchanged.
- **Cost:** More calls pass reads, at about 90 ns each. An argument that the recursion computes is still not followed.
- **Failed attempts:** None.
- **Loop variables:** [Fixed later](bug-lost-update-through-unknown-callee.md).
- **Test:** The case `lost_update_through_recursive_helper`.
