# Dataset loses literal key

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: An eq? table is keyed by a literal, and a procedure in the same value returns that literal. The
  lookup must succeed in a dataset and after `thaw`, as it does after a send (the control).
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/values/dataset_loses_literal_key.py`, an expected failure.
