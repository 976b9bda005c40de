# Lost output did not affect the exit status

- **Found by:** An independent model tester.
- **Symptom:** With stdout or an open file on a full device, a program exited with 0.
- **Cause:** Nothing checked the last flush.
- **Fix:** The exit flushes stdout and every open file, prints each failure, including those of collected ports, and
  returns 1.
- **Cost:** A program whose stdout is closed early, as by `head`, exits with 1.
- **Test:** `tests/cases/output/full_disk_output_exit_status.py`.
