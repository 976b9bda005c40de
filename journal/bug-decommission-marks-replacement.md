# `decommission` also removed a lost machine's replacement

- **Found by:** an independent model tester.
- **Symptom:** Three running machines ended with one voter.
- **Cause:** It marked every store with the label.
- **Fix:** If lost and running stores share the label, it marks the lost ones, and exits with 1 so that no
  script destroys the running one.
- **Cost:** Removing a running machine whose disk was once replaced takes two runs.
- **Test:** `tests/cases/catalog/decommission_marks_replacement.py`
