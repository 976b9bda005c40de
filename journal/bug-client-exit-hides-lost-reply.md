# Client exit hides lost reply

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: A program replies to a daemon during a 6 s outage, and ends. Either the reply arrives, or the
  program says that it may be lost and exits with status 1.
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/messages/client_exit_hides_lost_reply.py`, an expected failure.
