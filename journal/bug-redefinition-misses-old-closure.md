# Redefinition misses old closure

- **Found by:** an independent model tester.
- **Symptom:** After 30 reloads of a model, a closure in a table kept a redefined built-in, with no warning.
- **Cause:** Sources beyond the latest 16 MiB were dropped, whether or not they had closures.
- **Fix:** An older source is dropped only if no top-level variable reaches a closure of it.
- **Cost:** One traversal of the top level per 8 MiB of sources, and the sources of live closures stay in memory.
- **Tests:** tests/cases/language/redefinition_misses_old_closure.py
