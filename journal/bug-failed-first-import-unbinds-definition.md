# A failed first import unbound a name of the REPL

- **Found by:** A model tester.
- **Symptom:** After the body of a new library raised, a name that it exports had lost its value.
- **Cause:** Only earlier versions of the same library supplied the previous values.
- **Fix:** An export that is still unbound gets the value of the variable whose name it took.
- **Cost:** None.
- **Test:** `tests/cases/language/failed_first_import_unbinds_definition.py`.
