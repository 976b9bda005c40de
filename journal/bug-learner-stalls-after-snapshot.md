# A new member of the catalog stalled for 7 s after its snapshot

- **Found by:** a model that examined why `start_returns_before_voter_target` took 250 s.
- **Symptom:** Once the catalog had had over 10,000 writes, most additions or replacements of a voter took 7 s instead of 0.2 s.
- **Cause:** etcd serves only after it has applied its own start-up proposal. The leader usually commits that entry before it
  makes the snapshot, so the learner never applies it, and proposes again only after its request timeout.
- **Fix:** The supervisor restarts a new learner once, with its files, when it has installed a snapshot and is not ready.
- **Cost:** One more start of etcd, before it counts toward any quorum.
- **Test:** `tests/cases/catalog/learner_stalls_after_snapshot.py`
