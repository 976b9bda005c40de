# An old copy of a disk voted

- **Found by:** an independent model tester.
- **Symptom:** While the only machine that could recognize the copy was down, it formed a quorum, and a
  confirmed name got another value.
- **Cause:** A store resumed after 0.5 s unless a reachable peer had recorded a later run.
- **Fix:** `member.json` records its own birth time, which no copy has. A copy votes only after the others'
  quorum has replaced it, or every other member has met it. A rollback of the block device keeps the birth
  time. Without the missing voter it equals a legal restart, so it remains.
- **Cost:** A majority of copied directories needs every member, or `cluster recover`.
- **Test:** `tests/cases/catalog/old_disk_votes_and_loses_put.py`
