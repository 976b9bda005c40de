# A drain misses a replica that is damaged just after its put (open)

- **Found by:** A model tester of [the drain under steady puts](bug-steady-puts-block-drain.md), which widened it. 0.2.0 has it too.
- **Symptom:** The drain succeeds, and the dataset is unreadable while the drained machine is stopped.
- **Cause:** A put during the drain counts as the verification of the other replica, so that is not read again about 0.5 s later.
- **Fix:** None was coded. Damage after any verification is missed, and reading each new file again kept the drain from ending.
- **Test:** The expected failure `drain_misses_replica_damaged_after_put`.
