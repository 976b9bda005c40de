# A transient read error at a start was saved as damage

- **Found by:** a model tester.
- **Symptom:** The only voter did not run etcd again, although its files were intact.
- **Cause:** `load_state` set `is_damaged` after any exception, and `seal_etcd_files` took a read error for the end of the file.
- **Fix:** After an I/O error in etcd's files, the last stop counts as a crash: the member is replaced if the others have a quorum, and
  otherwise resumes and verifies its records. An I/O error on `member.json` fails the start.
- **Cost:** A machine whose `member.json` stays unreadable no longer rejoins by itself. The operator deletes the file.
- **Unit test:** `StoreDirectory.ReadErrorOnTheMemberFileIsNotDamage`
- **Test:** `tests/cases/catalog/read_error_at_start_is_permanent.py`, `unreadable_voter_is_replaced.py`
