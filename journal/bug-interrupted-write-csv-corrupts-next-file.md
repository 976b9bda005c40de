# An interrupted `write-csv` corrupted the next one

- **Found by:** An independent model tester.
- **Symptom:** After Ctrl-C, an 8-byte file at the same path grew to 3.6 MB at exit.
- **Cause:** See [the abandoned port](bug-abandoned-port-overwrites-rewritten-file.md).
- **Fix:** The same.
- **Cost:** None.
- **Test:** `tests/cases/output/interrupted_write_csv_corrupts_next_file.py`.
