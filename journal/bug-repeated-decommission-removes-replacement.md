# Repeated decommission removes replacement

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: `decommission` of a label with a lost and a running store times out with "run this command
  again". Doing so must not decommission the running replacement, of which no run has warned; there is no command that reverses
  it. In the control, the first run does not time out.
- **Cause:** The second run selects the running store with the same label.
- **Fix:** none yet.
- **Test:** `tests/cases/catalog/repeated_decommission_removes_replacement.py`, an expected failure.
