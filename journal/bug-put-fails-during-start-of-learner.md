# A large put fails while the second of two machines starts

- **Found by:** An intermittent failure of `large_put_fails_during_stop_of_learner`.
- **Symptom:** "cannot write 25016 bytes to disk on 2 machines; machine b: unreachable".
- **Cause:** The write began while one machine sufficed. When its copy ended, the learner was live but had no server yet. Only a write that had not begun a copy waited for that server.
- **Fix:** A write waits unless a copy has failed.
- **Cost:** Such a put takes up to 4 s longer instead of raising.
- **Failed attempts:** None.
- **Test:** `large_put_fails_during_start_of_learner`, which failed in 3 of 4 runs before the fix and in 0 of 8 after it.
