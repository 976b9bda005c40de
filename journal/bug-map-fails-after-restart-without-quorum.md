# A map failed just after a restart without a quorum

- **Found by:** An independent model tester.
- **Symptom:** It worked 5 s later.
- **Cause:** The leader served markers only after its own listing had timed out, which was after the lookup had.
- **Fix:** The leader always replies, with the freshness of its marker, and the lookup uses an unchecked one once its
  own catalog request has failed.
- **Cost:** None.
- **Test:** `tests/cases/datasets/map_fails_after_restart_without_quorum.py`.
