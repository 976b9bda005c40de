# A drain succeeded although the catalog needed the vote

- **Found by:** an independent model tester.
- **Symptom:** With one of three voters down, a second was reported as drained, and nothing worked after its
  stop.
- **Cause:** The drain checked only leadership.
- **Fix:** The last nodes of a voter are drained only while the voters that are up and not draining are a
  quorum.
- **Cost:** SIGTERM on such a voter takes 3 s longer.
- **Test:** `tests/cases/catalog/drain_ignores_quorum.py`
