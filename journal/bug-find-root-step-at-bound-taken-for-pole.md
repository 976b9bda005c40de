# Find root step at bound taken for pole

- **Found by:** an independent model tester.
- **Symptom:** `find-root` reported a pole for a bounded function with a step at a bound.
- **Cause:** The magnitude on the bound's side was compared with a distant sample from the other side.
- **Fix:** A side without a distant sample is left out of both terms of the comparison.
- **Cost:** None.
- **Tests:** tests/cases/tables/find_root_step_at_bound_taken_for_pole.scm
