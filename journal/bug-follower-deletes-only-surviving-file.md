# A follower removed the last copy of a file

- **Found by:** An independent model tester.
- **Symptom:** A machine whose replica had been replaced removed it, although all the listed replicas were lost.
- **Cause:** The sweep removed every replica that no record listed.
- **Fix:** ReplicaRemover hashes an unlisted replica, and removes it only if each file with that hash has a replica that
  verifies. Otherwise the file is restored from it. Matching by content needs no marker, so it also works after a
  compaction and on an old disk.
- **Cost:** An unlisted replica and one listed replica are read before the removal, except after a drop.
- **Test:** `tests/cases/datasets/follower_deletes_only_surviving_file.py`.
