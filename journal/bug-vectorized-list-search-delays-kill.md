# Vectorized list search delays kill

- **Found by:** an independent model tester.
- **Symptom:** `kill` took 7 s while a vectorized loop searched a long list.
- **Cause:** Batches are sized by estimates that give each search a constant cost.
- **Fix:** A search callback fails its check once the process is a million units of fuel in deficit, so the interpreter takes over and
  polls.
- **Cost:** One comparison per search.
- **Tests:** tests/cases/language/vectorized_list_search_delays_kill.scm
