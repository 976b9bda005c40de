# Failed reimport unbinds exports

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** After the body of a new library version raised, its names were unbound until the next import.
- **Cause:** An import rebinds names, and recompiles their users, before the body runs.
- **Fix:** Before the REPL compiles its next input, the exports of each version whose body did not finish get the values of the previous
  version. Giving them those values before the body runs would let it silently read a stale one.
- **Cost:** None.
- **Tests:** tests/cases/language/failed_reimport_unbinds_exports.py
