# A large put failed just after a drained machine was powered off

- **Found by:** An independent model tester.
- **Symptom:** With two machines, every put of over 2 KiB raised node-down (`not-applied`) in the 3.5 s after the power-off of the drained one.
- **Cause:** The write had started a copy to that machine, and still counted it as a target after the copy had failed, so it required two machines.
- **Fix:** None. The error says `not-applied`, and a repeated put succeeds.
- **Failed attempt:** A target that became unreachable no longer counted. A model tester showed that this [confirmed puts on one disk](bug-short-partition-confirms-put-on-one-disk.md), so it was undone.
- **Test:** `tests/cases/catalog/large_put_fails_after_power_off_of_drained_machine.py`, an expected failure.
