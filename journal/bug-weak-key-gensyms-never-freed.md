# Gensyms that were sent while they were weak keys were never freed

- **Found by:** An independent model tester.
- **Symptom:** 100,000 symbols stayed after their entries had been deleted.
- **Cause:** Sending such a gensym pinned it for good, so that its entry would survive until it returned.
- **Fix:** Each table keeps its own sent gensyms alive when the node collector visits it. A table that migrates stops
  tracking its keys, since nothing keeps them alive on the former node.
- **Cost:** The node collector analyses each heap that has a weak table with a gensym key.
- **Test:** `tests/cases/values/weak_key_gensyms_never_freed.scm`.
