# A case exceeded its timeout under ThreadSanitizer

- **Found by:** The CI.
- **Symptom:** `file_write_before_task_crashes_node` timed out after 55 s, in 7 of 7 runs.
- **Cause:** The runner was wrong to give a sanitizer build the release build's timeout. Each of the case's five programs finishes in 13 s under ThreadSanitizer, and in 1.6-2.5 s in the release build (2.1-2.8 s at a1f25c63).
- **Fix:** `--sanitized` multiplies timeouts by 5. The workloads and assertions are unchanged, and the release build runs the same cases with their own timeouts.
- **Review:** A model that had not written the change found no hang and no slowdown, and that no sanitized case checks a promise by this timeout.
- **Cost:** A hang under a sanitizer takes longer to report.
- **Test:** That case.
