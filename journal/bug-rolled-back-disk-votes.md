# A disk that was rolled back votes

- **Found by:** the model that fixed `bug-old-disk-votes-and-loses-put.md`.
- **Symptom:** Machines a and c confirm a put while b is down. c's block device is rolled back, and b and c start without a.
  The name takes another value.
- **Cause:** The data directories of b and c are exactly as if the put had never happened.
- **Fix:** Partial. A store also records its latest run in `DIR/last_run.json`, outside `DIR/data`. A data directory that is older counts
  as a copy, which does not vote until every member has met it or a quorum has replaced it. This covers a rollback of a data volume,
  and a restore of `DIR/data` on a file system without birth times.
- **Cost:** One unsynced write with each save of `member.json`.
- **Still open:** A rollback of all of `DIR`. No fix exists for a rollback of the whole machine. Take two histories in which b stops, c
  stops, a is later lost, and b and c start:
  1. c stayed stopped. b and c are a majority with their disks, so they must resume by themselves, and accept a put of an unused name.
  2. c ran in between, confirmed a put of that name with a, and was rolled back. The second put must be refused.

  b and c have the same files and get the same messages in both, so they act alike and break one of the two promises.
  No protocol can make the histories differ: during the put only a and c run, so only their disks can record it, and one is lost and the
  other rolled back. Clocks read the same in both. Refusing the first put breaks a third promise, that any two of three machines suffice.
- **Rejected:** Waiting for each voter that was running when this one stopped fails history 1, which needs no faulty disk. One more
  record outside `DIR` is rolled back with the machine, and the service may write nowhere else. A hardware counter is not available on most hosts.
  The inode change time would pass the case, but a real rollback restores it too.
- **Tests:** `tests/cases/catalog/rolled_back_disk_votes.py`; `rolled_back_state_directory_votes.py` is an expected failure.
