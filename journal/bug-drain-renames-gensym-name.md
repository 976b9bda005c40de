# A drain renamed a gensym

- **Found by:** An independent model tester.
- **Symptom:** A name that was a gensym arrived as an ordinary symbol, and the drain timed out.
- **Cause:** Names travelled as printed names.
- **Fix:** They travel as symbol keys.
- **Cost:** None.
- **Test:** `tests/cases/migration/drain_renames_gensym_name.py`.
