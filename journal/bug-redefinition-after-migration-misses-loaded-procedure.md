# After a migration, a redefinition missed loaded procedures

- **Found by:** An independent model tester.
- **Symptom:** Procedures that a process had loaded kept the previous meaning of a built-in or imported name.
- **Cause:** The replay made new code, which matched no existing closure, and files without macros or imports were not replayed at all.
- **Fix:** The replay log has every loaded file that defines procedures, with the current code of its forms. Entries whose procedures are gone are pruned. After a replay, the reads of every top-level procedure count as unknown, because an `eval` that is not replayed may have replaced it.
- **Cost:** A process on a server keeps the text of the files that it has loaded, and its first `eval` or `load` after a move compiles them again.
- **Failed attempts:** None.
- **Test:** `tests/cases/migration/redefinition_after_migration_misses_loaded_procedure.py` and `redefinition_after_migration_misses_plain_file.py`.
