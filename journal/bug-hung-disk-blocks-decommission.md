# Hung reads on one machine stopped every repair

- **Found by:** An independent model tester.
- **Symptom:** The decommission of that machine did not end, although each file had two healthy replicas.
- **Cause:** Copies from it had no timeout, and kept all 16 repair slots.
- **Fix:** A source that delivers nothing for 5 s gives way to another, and is the last choice for 5 minutes.
- **Cost:** None.
- **Test:** `tests/cases/datasets/hung_disk_blocks_decommission.py`.
