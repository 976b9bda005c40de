# With two machines, a put can be confirmed on one disk

- **Found by:** an independent model tester.
- **Symptom:** Puts of up to 2 KiB that returned while the learner was cut off are gone after the voter's disk is lost and the
  learner is recovered.
- **Cause:** Two machines have one voter, and such a value is in its catalog record.
- **Fix:** None, and none was implemented. The catalog is promised to work without the learner, and then only one disk
  exists. The voter cannot tell a learner that is cut off from one that has failed, so waiting for it would break that promise.
  The guarantees cover the loss of a machine from three machines on.
- **Test:** `tests/cases/catalog/put_on_only_voter_is_lost.py`, an expected failure.
