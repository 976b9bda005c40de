# Find root slowly growing pole

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** A singularity of order 1/5 was returned as a root.
- **Cause:** It grows by less than 32 times over the compared distance.
- **Fix:** A peak above every other value is a pole too.
- **Cost:** None.
- **Tests:** tests/cases/tables/find_root_slowly_growing_pole.scm
