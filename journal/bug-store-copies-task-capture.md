# Store copies task capture

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: 2,000 tasks each add a record that refers to one captured 56 KB curve to a shared list. The
  curve must not be transferred and kept once per store. The control freezes the curve.
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/cells/store_copies_task_capture.scm`, an expected failure.
