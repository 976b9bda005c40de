# A failed `define` detached an imported name from its library

- **Found by:** A model tester.
- **Symptom:** After `(define rate (car '()))`, a new version of the library no longer changed `rate`.
- **Cause:** The name was bound to a new variable with a copy of the imported value.
- **Fix:** That variable is an alias, which follows new versions until a hidden flag shows that a definition of it has completed.
- **Cost:** One more top-level form for each definition of such a name.
- **Test:** `tests/cases/language/failed_define_detaches_import.py`.
