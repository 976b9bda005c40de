# A large put failed just after a drained machine was powered off

- **Found by:** An independent model tester.
- **Symptom:** With two machines, every put of over 2 KiB raised node-down (`not-applied`) in the 3.5 s after the power-off of the drained one.
- **Cause:** The write had started a copy to that machine, and still counted it as a target after the copy had failed, so it required two machines.
- **Fix:** A target that became unreachable no longer counts, so the write decides as a new one would.
- **Cost:** None.
- **Test:** `tests/cases/catalog/large_put_fails_after_power_off_of_drained_machine.py`
