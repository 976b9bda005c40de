# Find root pole at bound

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** `(find-root tan (/ pi 2) 3)` returned the pole.
- **Cause:** The peak was compared with the bound, which was the peak.
- **Fix:** A side counts only if it has a distant sample.
- **Cost:** None.
- **Tests:** tests/cases/tables/find_root_pole_at_bound.scm
