# `define` missed a closure with a free variable in a shared box

- **Found by:** A model tester.
- **Symptom:** The closure kept the old definition, with no error.
- **Cause:** Its environment was alone in a segment, and `may_reach_outdated_procedure` tested only whether the segment points to an environment.
- **Fix:** The predicate also accepts an environment itself.
- **Cost:** None measured.
- **Tests:** The case `redefinition_misses_closure_with_free_variable`.
