# Steady puts kept the drain of one of two machines from ending

- **Found by:** A model tester. 0.2.0 does not have the bug.
- **Symptom:** At about 700 puts per second, `alate drain` reached its timeout with about 400 "stored files without a verified replica elsewhere".
- **Cause:** With two machines the draining store gets each new file, which has one replica elsewhere. `ReplicaDrain` verified that replica in its
  next pass, 500 ms later, so some files were always waiting.
- **Fix:** A new dataset record that the watch reports during the drain counts as verified: its put has just synced that replica and checked its hash.
  Older files, records from a listing or from before a forced recovery, and job files are still read again.
- **Cost:** None measured. Job files at a similar rate could still delay a drain; that was not run.
- **Test:** `steady_puts_block_drain`.
