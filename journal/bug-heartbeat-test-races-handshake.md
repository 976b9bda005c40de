# A test of the heartbeat responder raced a handshake

- **Found by:** The CI, under AddressSanitizer on a loaded machine.
- **Symptom:** `StopsAnsweringAfterTheMaximumStallUntilTheNextPoll` got no first notice, and timed out.
- **Cause:** The test was wrong. It let the responder answer for 50 ms, in which a TLS handshake had to finish and a heartbeat had to arrive.
- **Fix:** It connects first, and lets the responder answer for 2 s. Its assertions are unchanged. With 40 copies on two cores, 11 failed before and none after.
- **Cost:** The test takes 2 s longer.
- **Test:** That test.
