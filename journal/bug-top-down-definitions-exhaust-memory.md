# Definitions in top-down order exhausted the memory of the REPL

- **Found by:** A model tester.
- **Symptom:** 300 procedures, entered with callers first, took 640 MB.
- **Cause:** Each definition compiled its transitive callers again in its own arena, which it keeps.
- **Fix:** Each of those compilations has a temporary arena.
- **Cost:** None. The time is still quadratic in the depth of the calls.
- **Test:** `tests/cases/language/top_down_definitions_exhaust_memory.py`.
