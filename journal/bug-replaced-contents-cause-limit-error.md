# Replaced contents of a remote box caused a limit error

- **Found by:** a model tester.
- **Symptom:** A loop that stored 8 MB values in a remote box raised a limit error after about 10 stores, with a share of 150 MB.
- **Cause:** A sender's pins may keep unused blobs up to half of the share, and the census counts them. Remote writes are refused
  above the same half.
- **Fix:** Before a refusal, the home asks the senders to release the pins of that share, runs a census, and tries the write again
  (`growth_guard.h`).
- **Cost:** A new request, `transfer.release_pins`. Such a write waits for a round trip, 10 ms and a collection, or 2 s more for a paused
  sender. A share that is really full causes at most one such collection per second, and its released values are transferred again.
- **Failed attempts:** None.
- **Test:** `tests/cases/cells/replaced_contents_cause_limit_error.py`
