# Send scans cell access log

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: Sending the content of one of 5,000 shared boxes costs about as much as sending that of one of
  2. The control passes the content to another procedure, which sends it.
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/messages/send_scans_cell_access_log.scm`, an expected failure.
