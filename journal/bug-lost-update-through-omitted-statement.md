# Statements were wrongly taken to only print

- **Found by:** A model tester of the fix for [printed reads](bug-captured-data-causes-false-conflict.md), which caused it.
- **Symptom:** An update was lost if the read reached a captured value through `error`, or through a helper that was redefined after its caller.
  Conversely, a log line with a timestamp made a plain write raise.
- **Cause:** `error` counted as a computation and the clock as an effect, and a summary kept no record of what it had omitted.
- **Fix:** Both are classified correctly. Each use of a summary checks the omitted callees again, and restores the omitted reads if one has an effect.
- **Cost:** One more traversal of the call graph per send that is compiled.
- **Test:** The cases `lost_update_through_raising_statement`, `lost_update_after_redefined_helper` and `logged_read_in_map_list_causes_false_conflict`.
