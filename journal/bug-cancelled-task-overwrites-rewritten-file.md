# A cancelled task overwrote a rewritten file

- **Found by:** An independent model tester.
- **Symptom:** A server's collection restored the text of a cancelled task in a file that a later task had written.
- **Cause:** See [the abandoned port](bug-abandoned-port-overwrites-rewritten-file.md).
- **Fix:** The same.
- **Cost:** None.
- **Test:** `tests/cases/output/cancelled_task_overwrites_rewritten_file.py`.
