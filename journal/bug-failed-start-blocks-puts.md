# A failed start blocked every large put

- **Found by:** An independent model tester.
- **Symptom:** Puts needed a machine whose `--load` file had been missing.
- **Cause:** A store was registered when its first node joined.
- **Fix:** It is registered once the start can no longer fail, and the start waits for that. A store that goes away
  unregistered is forgotten.
- **Cost:** None.
- **Test:** `tests/cases/datasets/failed_start_blocks_puts.py`.
