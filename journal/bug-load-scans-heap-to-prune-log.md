# Every `load` could search the whole heap

- **Found by:** A model tester of [an earlier fix](bug-redefinition-after-migration-misses-loaded-procedure.md), which caused it.
- **Symptom:** With about 30 loaded files and much data, 100 loads took over 35 s instead of 0.3 s.
- **Cause:** The replay log was pruned whenever its length was a multiple of 32, and pruning returned it to just below that.
- **Fix:** It is pruned once it has grown by an eighth of the heap, and at least 256 KiB.
- **Cost:** The log can hold that much unused text.
- **Failed attempts:** None.
- **Test:** `tests/cases/migration/load_scans_heap_to_prune_log.py`.
