# A server ran an intermediate version of a stored procedure

- **Found by:** The random sessions of `test_rebinding.py`.
- **Symptom:** In 5 of 600 random sessions, a server used the expansion of a failed import.
- **Cause:** A lambda that was compiled twice was a chain of two entries, and a send could leave out the second. A version with no variable also had no stamp, which broke the chain.
- **Fix:** Each entry has the newest version, and a recompiled lambda keeps having a stamp.
- **Test:** `tests/integration/test_rebinding.py`.
