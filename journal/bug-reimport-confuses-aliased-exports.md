# Reimport confuses aliased exports

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** One variable under two exported names got the new value of the wrong one.
- **Cause:** It was redefined once per name.
- **Fix:** See bug-reimport-misses-overridden-reexport.md.
- **Cost:** The dependents' bodies run again.
- **Tests:** tests/cases/language/reimport_confuses_aliased_exports.py
