# A drain ignored an arriving process

- **Found by:** An independent model tester.
- **Symptom:** A partition began between the vote and the commit. The destination's drain succeeded, and switching it
  off lost the process.
- **Cause:** The drain did not count a prepared snapshot whose source was down, although it may be the only copy.
- **Fix:** It counts each one until its source decides or is known to have exited, and names the source.
- **Cost:** A drain fails while the source of an undecided migration is unreachable.
- **Test:** `tests/cases/migration/drain_in_partition_loses_arriving_process.py`.
