# A drained machine kept two of three votes

- **Found by:** an independent model tester.
- **Symptom:** Of two machines, one had two stores. The catalog had no quorum after its drain and stop.
- **Cause:** Only a single voter handed over its vote.
- **Fix:** While such a machine drains, the target is one voter, on the other machine.
- **Test:** `tests/cases/catalog/drained_machine_keeps_two_votes.py`
