# With one of two machines drained and stopped, large puts failed

- **Found by:** a model tester.
- **Symptom:** A put of over 2 KiB raised node-down, unlike a small one and unlike in 0.2.0.
- **Cause:** The fix in `bug-replaced-machine-still-counts.md` always required two machines.
- **Fix:** The exemption of a small put from its second copy also applies to replicas.
- **Cost:** Such a value is on one disk until the other machine returns.
- **Test:** `tests/cases/catalog/large_put_fails_after_drain_of_learner.py`
