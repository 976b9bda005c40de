# File write unflushed before remote work

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: File output must reach the file before a later spawn, job or migration lets another node read
  it. The control calls flush-output-port.
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/output/file_write_unflushed_before_remote_work.py`, an expected failure.
