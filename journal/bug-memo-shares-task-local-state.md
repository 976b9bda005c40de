# Tasks reused a memoized result that depended on another task's state

- **Found by:** An independent model tester.
- **Symptom:** A memoized call that read or wrote the value of a promise or of another memoized call returned the result of a
  different task.
- **Cause:** Tasks shared a result if a fingerprint of the process was unchanged by the call. No fingerprint covers all the
  mutable state of a process.
- **Fix:** Tasks share no results. The three built-ins remain and do nothing, and `%call-memoized` keeps its instructions, because
  stored code and continuations refer to them.
- **Cost:** Each task makes a memoized call once itself.
- **Test:** The case `memo_shares_task_local_state`, and `tests/scheme/cluster/task_memos_test.scm`.
