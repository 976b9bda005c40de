# A pause during `cluster recover` lost puts

- **Found by:** an independent model tester.
- **Symptom:** After a pause of 2.2 s the command succeeded with 187 to 195 of 200 datasets.
- **Cause:** Two seconds without a write to the database counted as the end of the replay.
- **Fix:** The replay commits each entry at once, and ends when etcd's metrics report the last index as
  applied.
- **Cost:** One sync per entry that the database lacked.
- **Test:** `tests/cases/catalog/paused_recover_loses_puts.py`
