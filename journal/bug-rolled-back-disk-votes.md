# A disk that was rolled back votes

- **Found by:** the model that fixed `bug-old-disk-votes-and-loses-put.md`.
- **Symptom:** Machines a and c confirm a put while b is down. c's block device is rolled back, and b and c start without a.
  The name takes another value.
- **Cause:** The data directories of b and c are exactly as if the put had never happened.
- **Fix:** Partial. A store also records its latest run in `DIR/last_run.json`, outside `DIR/data`. A data directory that is older counts
  as a copy, which does not vote until every member has met it or a quorum has replaced it. This covers a rollback of a data volume,
  and a restore of `DIR/data` on a file system without birth times.
- **Cost:** One unsynced write with each save of `member.json`.
- **Still open:** A rollback of all of `DIR`. b and c then have the same inputs as in a history without the put, in which they must
  resume by themselves. Telling the two apart needs a counter outside the machine's storage, or every voter at each restart.
- **Tests:** `tests/cases/catalog/rolled_back_disk_votes.py`; `rolled_back_state_directory_votes.py` is an expected failure.
