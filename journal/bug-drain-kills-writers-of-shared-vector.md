# A drain copied every overlay at once

- **Found by:** An independent model tester.
- **Symptom:** 100 processes had each written one element of a shared 4 MB vector. A drain killed most of them.
- **Cause:** Encoding a snapshot replaced the process's overlay by a private copy, for up to 4,096 processes at once.
- **Fix:** The encoder reads through the overlay and leaves it in place. Large snapshots in transit take at most an
  eighth of `--max-memory`.
- **Cost:** Each process needs a private copy at its destination, so those that do not fit stay, and the drain says so.
- **Test:** `tests/cases/migration/drain_kills_writers_of_shared_vector.py`.
