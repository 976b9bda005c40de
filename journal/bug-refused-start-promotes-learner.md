# A refused start promoted the learner

- **Found by:** an independent model tester.
- **Symptom:** After a third machine was refused for its name, the catalog needed both of the first two for 30
  s.
- **Cause:** The supervisor counted as a store before any of its nodes was admitted.
- **Fix:** Nodes report that they have joined, and the planner ignores a spare store until one has.
- **Cost:** Member changes begin after the first node's join, not during it.
- **Test:** `tests/cases/catalog/refused_start_promotes_learner.py`
