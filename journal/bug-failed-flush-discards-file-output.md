# A failed flush discarded buffered rows

- **Found by:** An independent model tester.
- **Symptom:** A flush raised on a full disk. A second one succeeded, but the rows were missing.
- **Cause:** stdio drops its buffer when a write fails.
- **Fix:** `FileOutputPort` has its own buffer, which keeps what was not written.
- **Cost:** None.
- **Test:** `tests/cases/output/failed_flush_discards_file_output.py`.
