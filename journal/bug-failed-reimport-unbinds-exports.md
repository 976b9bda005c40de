# Failed reimport unbinds exports

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** After the body of a new library version raised, its names were unbound until the next import.
- **Cause:** An import rebinds names, and recompiles their users, before the body runs.
- **Fix:** Open. Giving the new variables the old values first would let a body silently read a stale value. Keeping the names on the old
  variables would hide an importer's `set!` from the new version.
- **Cost:** None.
- **Tests:** tests/cases/language/failed_reimport_unbinds_exports.py
